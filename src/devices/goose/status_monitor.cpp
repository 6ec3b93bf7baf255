#include "devices/goose/status_monitor.hpp"

#include <algorithm>
#include <iterator>

#include "devices/points/device_fault.hpp"

namespace zomara {

void StatusMonitor::add_reading(GridTime time, const InputReading& reading) {
  error_ = reading.error;
  UnitStatus status = UnitStatus::unknown;
  if (reading.value) {
    valid_time_ = time;
    was_last_open_ = *reading.value == 0;
    status = was_last_open_ ? UnitStatus::offline : UnitStatus::online;
  } else if (reading.is_intermediate && time - valid_time_ <= device_timeout) {
    // While the breaker travels, its 52a contact is open, and that alone is the status from a PMU.
    status = UnitStatus::offline;
  }
  if (const auto [change_time, last_status] = *statuses_.rbegin(); status != last_status) {
    statuses_[std::max(time, change_time)] = status;
  }
  // No sample arrives this late.
  statuses_.erase(statuses_.begin(), find_status(time - device_timeout));
}

/// As for a resampled stream, a sample has the position of up to one period after it.
UnitStatus StatusMonitor::get_status(GridTime sample_time) const {
  return find_status(sample_time + sample_period)->second;
}

StatusMonitor::Statuses::const_iterator StatusMonitor::find_status(GridTime time) const {
  const auto next = statuses_.upper_bound(time);
  return next == statuses_.begin() ? next : std::prev(next);
}

std::optional<std::string> StatusMonitor::find_fault(GridTime now) const {
  return now - valid_time_ > device_timeout && !error_.empty() ? std::optional(error_)
                                                               : std::nullopt;
}

}  // namespace zomara
