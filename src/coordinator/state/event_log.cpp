#include "coordinator/state/event_log.hpp"

#include <algorithm>
#include <tuple>

namespace zomara {
namespace {

auto get_detail_level(const wire::LogRecord& record) {
  const int field_count = int{record.has_opened_ns()} + int{record.has_table_version()} +
                          int{record.has_estimate_mw()} + int{record.has_load_mw()} +
                          int{record.has_command_ns()} + int{record.has_onset_ns()} +
                          int{record.has_reason()} + int{record.closing().has_closed_ns()} +
                          int{record.closing().has_command_ns()};
  const wire::OpeningCause cause = record.has_closing() ? record.closing().cause() : record.cause();
  // Neighbours repeat an adaptive trip, and only the feeder's own relay has other causes.
  const bool is_own_command = record.has_command_ns() && record.reporter() == record.feeder();
  return std::tuple(cause != wire::CAUSE_UNKNOWN, is_own_command, field_count);
}

}  // namespace

GridTime LogEntry::get_opening_time() const {
  return record.has_opened_ns() ? to_grid_time(record.opened_ns()) : committed_time;
}

GridTime LogEntry::estimate_opening_time() const {
  return !record.has_opened_ns() && record.has_command_ns() ? to_grid_time(record.command_ns())
                                                            : get_opening_time();
}

stored::RetainedEntry LogEntry::encode_entry() const {
  stored::RetainedEntry entry;
  *entry.mutable_record() = record;
  entry.set_committed_ns(to_nanoseconds(committed_time));
  return entry;
}

wire::LogRecord merge_records(const wire::LogRecord& candidate, const wire::LogRecord& existing) {
  const bool prefers_candidate = get_detail_level(candidate) > get_detail_level(existing);
  wire::LogRecord merged = prefers_candidate ? existing : candidate;
  // The details of two relays' commands must not mix.
  if (candidate.has_command_ns() && existing.has_command_ns() &&
      candidate.reporter() != existing.reporter()) {
    merged.clear_estimate_mw();
    merged.clear_onset_ns();
    merged.clear_reason();
  }
  merged.MergeFrom(prefers_candidate ? candidate : existing);
  merged.set_reporter(prefers_candidate ? candidate.reporter() : existing.reporter());
  return merged;
}

std::uint32_t EventLog::get_highest_count(FeederId feeder) const {
  const auto first = entry_indexes_.upper_bound({to_index(feeder), get_contiguous_count(feeder)});
  const auto end = entry_indexes_.lower_bound({to_index(feeder) + 1, 0});
  return first == end ? get_contiguous_count(feeder) : std::prev(end)->first.second;
}

bool EventLog::contains_record(const wire::LogRecord& record) const {
  const LogEntry* entry = find_entry(FeederId{record.feeder()}, record.operation_count());
  return entry == nullptr ? is_trimmed(record)
                          : get_detail_level(merge_records(record, entry->record)) ==
                                get_detail_level(entry->record);
}

void EventLog::apply_batch(const stored::LogBatch& batch) {
  if (batch.previous_committed_ns() != 0) {
    confirm_last_batch(to_grid_time(batch.previous_committed_ns()));
  }
  const GridTime committed_time = batch_times_.emplace_back(to_grid_time(batch.committed_ns()));
  ++applied_batch_count_;
  if (batch.has_checkpoint()) {
    return apply_checkpoint(batch.checkpoint());
  }
  const std::size_t previous_size = entries_.size();
  for (const wire::LogRecord& record : batch.records()) {
    add_entry({record, committed_time, applied_batch_count_});
  }
  last_batch_size_ = entries_.size() - previous_size;
}

/// The result is the same whether or not this copy has seen the batches that were deleted.
void EventLog::apply_checkpoint(const stored::LogCheckpoint& checkpoint) {
  std::ranges::copy(checkpoint.trimmed_counts(), trimmed_counts_.begin());
  contiguous_counts_ = trimmed_counts_;
  entry_indexes_.clear();
  std::vector<LogEntry> previous_entries = std::exchange(entries_, {});
  for (const stored::RetainedEntry& entry : checkpoint.retained_entries()) {
    add_entry({entry.record(), to_grid_time(entry.committed_ns()), applied_batch_count_});
  }
  for (LogEntry& entry : previous_entries) {
    add_entry(std::move(entry));
  }
  // An earlier checkpoint's entries are older than this one's, although their batch is newer.
  std::ranges::stable_sort(entries_, {}, &LogEntry::committed_time);
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    entry_indexes_[get_opening_key(entries_[index].record)] = index;
  }
  last_batch_size_ = 0;
  incident_entries_.clear();
  for (const stored::RetainedEntry& entry : checkpoint.incident_entries()) {
    incident_entries_.push_back({entry.record(), to_grid_time(entry.committed_ns())});
  }
  incomplete_until_ = checkpoint.has_incomplete_until_ns()
                          ? std::optional(to_grid_time(checkpoint.incomplete_until_ns()))
                          : std::nullopt;
}

std::size_t EventLog::count_batches_before(GridTime time) const {
  return std::ranges::find_if(batch_times_, [&](GridTime other) { return other >= time; }) -
         batch_times_.begin();
}

GridTime EventLog::get_time_limit(std::size_t batch_count, std::size_t entry_count) const {
  return std::min(
      batch_count < batch_times_.size() ? batch_times_[batch_count] + 1ns : GridTime::max(),
      entry_count < entries_.size() ? entries_[entry_count].committed_time + 1ns : GridTime::max());
}

stored::LogCheckpoint EventLog::make_checkpoint(
    std::size_t batch_count, const std::function<bool(const wire::LogRecord&)>& is_needed) const {
  const std::uint64_t last_number = applied_batch_count_ - batch_times_.size() + batch_count;
  stored::LogCheckpoint checkpoint;
  auto& counts = *checkpoint.mutable_trimmed_counts();
  counts.Add(trimmed_counts_.begin(), trimmed_counts_.end());
  for (const auto& [key, index] : entry_indexes_) {
    std::uint32_t& count = counts[static_cast<int>(key.first)];
    if (key.second == count + 1 && entries_[index].batch_number <= last_number &&
        !is_needed(entries_[index].record)) {
      ++count;
    }
  }
  for (const LogEntry& entry : entries_) {
    if (entry.batch_number <= last_number &&
        entry.record.operation_count() > counts[static_cast<int>(entry.record.feeder())]) {
      *checkpoint.add_retained_entries() = entry.encode_entry();
    }
  }
  return checkpoint;
}

void EventLog::trim_batches(std::size_t batch_count) {
  batch_times_.erase(batch_times_.begin(),
                     batch_times_.end() - std::min(batch_count, batch_times_.size()));
}

void EventLog::confirm_last_batch(GridTime committed_time) {
  for (std::size_t index = entries_.size() - last_batch_size_; index < entries_.size(); ++index) {
    entries_[index].committed_time = committed_time;
  }
}

const LogEntry* EventLog::find_entry(FeederId feeder, std::uint32_t operation_count) const {
  const auto match = entry_indexes_.find({to_index(feeder), operation_count});
  return match == entry_indexes_.end() ? nullptr : &entries_[match->second];
}

void EventLog::add_entry(LogEntry entry) {
  if (is_trimmed(entry.record)) {
    return;
  }
  const std::uint32_t feeder = entry.record.feeder();
  const auto [match, is_new] =
      entry_indexes_.try_emplace(get_opening_key(entry.record), entries_.size());
  if (!is_new) {
    wire::LogRecord& existing = entries_[match->second].record;
    existing = merge_records(entry.record, existing);
    return;
  }
  entries_.push_back(std::move(entry));
  while (entry_indexes_.contains({feeder, contiguous_counts_[feeder] + 1})) {
    ++contiguous_counts_[feeder];
  }
}

}  // namespace zomara
