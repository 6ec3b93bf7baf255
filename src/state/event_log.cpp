#include "state/event_log.hpp"

#include <tuple>

namespace zomara {
namespace {

auto get_detail_level(const wire::LogRecord& record) {
  const int field_count = int{record.has_opened_ns()} + int{record.has_table_version()} +
                          int{record.has_estimate_mw()} + int{record.has_load_mw()} +
                          int{record.has_command_ns()} + int{record.has_onset_ns()};
  return std::tuple(record.cause() != wire::CAUSE_UNKNOWN, field_count);
}

}  // namespace

GridTime LogEntry::get_opening_time() const {
  return record.has_opened_ns() ? to_grid_time(record.opened_ns()) : committed_time;
}

wire::LogRecord merge_records(const wire::LogRecord& candidate, const wire::LogRecord& existing) {
  const bool prefers_candidate = get_detail_level(candidate) > get_detail_level(existing);
  wire::LogRecord merged = prefers_candidate ? existing : candidate;
  merged.MergeFrom(prefers_candidate ? candidate : existing);
  merged.set_reporter(prefers_candidate ? candidate.reporter() : existing.reporter());
  return merged;
}

bool EventLog::contains_record(const wire::LogRecord& record) const {
  const LogEntry* entry = find_entry(FeederId{record.feeder()}, record.operation_count());
  return entry != nullptr &&
         get_detail_level(merge_records(record, entry->record)) == get_detail_level(entry->record);
}

void EventLog::apply_batch(const stored::LogBatch& batch) {
  if (batch.previous_committed_ns() != 0) {
    confirm_last_batch(to_grid_time(batch.previous_committed_ns()));
  }
  last_batch_index_ = entries_.size();
  for (const wire::LogRecord& record : batch.records()) {
    apply_record(record, to_grid_time(batch.committed_ns()));
  }
}

void EventLog::confirm_last_batch(GridTime committed_time) {
  for (std::size_t index = last_batch_index_; index < entries_.size(); ++index) {
    entries_[index].committed_time = committed_time;
  }
}

const LogEntry* EventLog::find_entry(FeederId feeder, std::uint32_t operation_count) const {
  const auto match = entry_indexes_.find({to_index(feeder), operation_count});
  return match == entry_indexes_.end() ? nullptr : &entries_[match->second];
}

void EventLog::apply_record(const wire::LogRecord& record, GridTime committed_time) {
  const auto [match, is_new] = entry_indexes_.try_emplace(get_opening_key(record), entries_.size());
  if (!is_new) {
    wire::LogRecord& existing = entries_[match->second].record;
    existing = merge_records(record, existing);
    return;
  }
  entries_.push_back({record, committed_time});
  std::uint32_t& contiguous_count = contiguous_counts_.at(record.feeder());
  while (entry_indexes_.contains({record.feeder(), contiguous_count + 1})) {
    ++contiguous_count;
  }
}

}  // namespace zomara
