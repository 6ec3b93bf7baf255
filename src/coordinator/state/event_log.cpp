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

bool is_retained(const LogEntry& entry, const LogTrim& trim) {
  return entry.record.operation_count() > trim.trimmed_counts[entry.record.feeder()];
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
  if (updated_time > committed_time) {
    entry.set_updated_ns(to_nanoseconds(updated_time));
  }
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
  // The first record that dates the opening has its price, whichever has more detail.
  if (!existing.has_opened_ns() && !existing.has_command_ns() &&
      (candidate.has_opened_ns() || candidate.has_command_ns()) &&
      candidate.has_continuity_price()) {
    merged.set_continuity_price(candidate.continuity_price());
  }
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
    add_entry({entry.record(), to_grid_time(entry.committed_ns()), applied_batch_count_,
               to_grid_time(entry.updated_ns())});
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

LogTrim EventLog::select_trim(GridTime before, const LogTrimLimits& limits,
                              const std::function<bool(const wire::LogRecord&)>& is_needed) const {
  // A candidate's time is the latest among it and the earlier entries of its breaker.
  std::vector<std::pair<GridTime, OpeningKey>> candidates;
  for (const auto& [key, index] : entry_indexes_) {
    const bool follows_candidate =
        !candidates.empty() && candidates.back().second == OpeningKey(key.first, key.second - 1);
    const GridTime time = std::max(entries_[index].get_last_change_time(),
                                   follows_candidate ? candidates.back().first : GridTime());
    if ((follows_candidate || key.second == trimmed_counts_[key.first] + 1) && time < before &&
        !is_needed(entries_[index].record)) {
      candidates.emplace_back(time, key);
    }
  }
  if (candidates.size() > limits.max_entry_count) {
    const auto end = candidates.begin() + static_cast<std::ptrdiff_t>(limits.max_entry_count);
    std::ranges::nth_element(candidates, end);
    before = end->first;
    candidates.erase(end, candidates.end());
  }
  LogTrim trim{.trimmed_counts = trimmed_counts_, .entry_count = candidates.size()};
  for (const auto& [time, key] : candidates) {
    ++trim.trimmed_counts[key.first];
  }
  trim.batch_count = count_replaceable_batches(trim, before, limits);
  return trim;
}

std::size_t EventLog::count_replaceable_batches(const LogTrim& trim, GridTime before,
                                                const LogTrimLimits& limits) const {
  const std::uint64_t first_number = count_deleted_batches() + 1;
  std::vector<std::size_t> retained_counts(batch_times_.size());
  for (const LogEntry& entry : entries_) {
    if (is_retained(entry, trim)) {
      ++retained_counts[std::max(entry.batch_number, first_number) - first_number];
    }
  }
  std::size_t batch_count = 0;
  std::size_t retained_count = 0;
  while (batch_count < std::min(batch_times_.size(), limits.max_batch_count) &&
         batch_times_[batch_count] < before &&
         retained_count + retained_counts[batch_count] <= limits.max_retained_count) {
    retained_count += retained_counts[batch_count++];
  }
  return batch_count;
}

stored::LogCheckpoint EventLog::make_checkpoint(const LogTrim& trim) const {
  stored::LogCheckpoint checkpoint;
  checkpoint.mutable_trimmed_counts()->Add(trim.trimmed_counts.begin(), trim.trimmed_counts.end());
  for (const LogEntry& entry : entries_) {
    if (entry.batch_number <= count_deleted_batches() + trim.batch_count &&
        is_retained(entry, trim)) {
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
    LogEntry& existing = entries_[match->second];
    existing.record = merge_records(entry.record, existing.record);
    existing.updated_time = std::max(existing.updated_time, entry.get_last_change_time());
    return;
  }
  entries_.push_back(std::move(entry));
  while (entry_indexes_.contains({feeder, contiguous_counts_[feeder] + 1})) {
    ++contiguous_counts_[feeder];
  }
}

}  // namespace zomara
