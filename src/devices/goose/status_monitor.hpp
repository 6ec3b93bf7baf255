#pragma once

#include <map>

#include "common/core/unit_sample.hpp"
#include "devices/goose/subscriber.hpp"

namespace zomara {

/// Follows the position of one breaker of a unit or a line. It does no I/O.
class StatusMonitor {
 public:
  /// `reading` holds from `time` on. Call it at each change, and periodically.
  void add_reading(GridTime time, const InputReading& reading);

  /// The position that belongs to the sample of `sample_time`, which arrives later than its frame.
  UnitStatus get_status(GridTime sample_time) const;
  /// Whether the last valid position is open.
  bool was_last_open() const { return was_last_open_; }
  /// Returns the cause if there has been no valid position for `device_timeout`.
  std::optional<std::string> find_fault(GridTime now) const;

 private:
  /// By the time from which each holds. The first also holds before its time.
  using Statuses = std::map<GridTime, UnitStatus>;

  Statuses::const_iterator find_status(GridTime time) const;

  Statuses statuses_ = {{GridTime(), UnitStatus::unknown}};
  GridTime valid_time_;
  bool was_last_open_ = false;
  std::string error_;
};

}  // namespace zomara
