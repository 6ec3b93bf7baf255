#pragma once

#include "coordinator/state/event_log.hpp"

namespace zomara {

/// The interval from a breaker's opening to its closing. An unknown time is the epoch.
struct Outage {
  GridTime opened_time;
  GridTime closed_time;

  bool is_timed() const { return opened_time != GridTime() && closed_time != GridTime(); }
  double get_duration_s() const { return to_seconds(closed_time - opened_time); }
};

/// Returns the outage that the record `closing` ended.
inline Outage find_outage(const EventLog& openings, const wire::LogRecord& closing) {
  const LogEntry* opening =
      openings.find_entry(FeederId{closing.feeder()}, closing.operation_count());
  return {to_grid_time(opening != nullptr ? opening->record.opened_ns() : 0),
          to_grid_time(closing.closing().closed_ns())};
}

}  // namespace zomara
