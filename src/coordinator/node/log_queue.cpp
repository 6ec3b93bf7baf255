#include "coordinator/node/log_queue.hpp"

#include <cmath>

#include "coordinator/tables/fleet_state.hpp"

namespace zomara {

bool is_valid_reason(const Grid& grid, const wire::TripReason& reason) {
  return wire::TripRule_IsValid(reason.rule()) && reason.unit() < grid.units.size() &&
         std::isfinite(reason.bound_mw()) && std::isfinite(reason.preceding_mw()) &&
         std::isfinite(reason.unavailable_mw());
}

bool is_valid_record(const Grid& grid, const wire::LogRecord& record, GridTime now) {
  const auto is_valid_time = [&](std::int64_t time_ns) {
    return time_ns == 0 || is_valid_timestamp(time_ns, now);
  };
  return record.feeder() < grid.feeders.size() && record.reporter() < grid.feeders.size() &&
         grid.feeders[record.feeder()].substation == grid.feeders[record.reporter()].substation &&
         record.operation_count() > 0 && wire::OpeningCause_IsValid(record.cause()) &&
         std::isfinite(record.estimate_mw()) && std::isfinite(record.load_mw()) &&
         is_valid_time(record.opened_ns()) && is_valid_time(record.command_ns()) &&
         is_valid_time(record.onset_ns()) && wire::OpeningCause_IsValid(record.closing().cause()) &&
         is_valid_time(record.closing().closed_ns()) &&
         is_valid_time(record.closing().command_ns());
}

void LogQueue::add_record(const wire::LogRecord& record, bool needs_acknowledgement) {
  if (records_.size() >= max_record_count && !records_.contains(get_opening_key(record))) {
    ++dropped_count_;
    return;
  }
  const auto [match, is_new] = records_.try_emplace(get_opening_key(record));
  QueuedRecord& queued = match->second;
  queued.record = is_new ? record : merge_records(record, queued.record);
  if (needs_acknowledgement) {
    queued.reporters.insert(record.reporter());
  }
}

void LogQueue::remove_committed(const EventLog& log) {
  std::erase_if(records_,
                [&](const auto& entry) { return log.contains_record(entry.second.record); });
}

}  // namespace zomara
