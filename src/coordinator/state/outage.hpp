#pragma once

#include "coordinator/state/committed_state.hpp"

namespace zomara {

/// The interval from a breaker's opening to its closing. An unknown time is the epoch.
struct Outage {
  GridTime opened_time;
  GridTime closed_time;

  bool is_timed() const { return opened_time != GridTime() && closed_time != GridTime(); }
  double get_duration_s() const { return to_seconds(closed_time - opened_time); }
};

/// Returns the outage that the record `closing` ended.
inline Outage find_outage(const CommittedState& state, const wire::LogRecord& closing) {
  const FeederId feeder{closing.feeder()};
  Outage outage{.closed_time = to_grid_time(closing.closing().closed_ns())};
  if (const LogEntry* opening = state.log.find_entry(feeder, closing.operation_count())) {
    outage.opened_time = to_grid_time(opening->record.opened_ns());
  } else if (const auto* entry =
                 state.outages.find_archived_entry(feeder, closing.operation_count());
             entry != nullptr && !entry->is_start_lost) {
    outage.opened_time = entry->start_time;
  }
  return outage;
}

}  // namespace zomara
