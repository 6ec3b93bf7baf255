#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <absl/time/time.h>

#include "common/core/time.hpp"

namespace zomara {

enum class CalendarUnit : std::uint8_t { hour, day, month, year };

/// A zone of the system's time zone database. The default is UTC.
class TimeZone {
 public:
  TimeZone() = default;

  /// `name` is an IANA name such as "Atlantic/Azores", or empty for UTC. Throws `InputError`.
  explicit TimeZone(std::string_view name);

  /// Returns the zone that $TZ or /etc/localtime names, or UTC if that is no IANA name. If the
  /// system's time then differs from UTC, `parse_time` accepts only times with an offset.
  static TimeZone load_system_zone();

  std::string get_name() const { return zone_.name(); }
  bool is_utc() const { return zone_ == absl::UTCTimeZone(); }

  /// Returns ISO 8601 text such as "2027-01-08T02:10:48.020-01:00", or as `format_utc` does.
  std::string format_time(GridTime time) const;

  /// Parses "2027-01-08", "2027-01-08 18:00[:00]" with an optional offset, or "18:00[:00]", which
  /// means the first such time from `reference`. Throws `InputError`, which names `label`, also for
  /// a time that a change of the clocks skips or repeats.
  GridTime parse_time(std::string_view label, std::string_view text, GridTime reference) const;

  /// Returns `start`, each start of a `unit` after it and before `end`, and `end`. Throws
  /// `InputError` if that makes more than `max_count` periods.
  std::vector<GridTime> split_interval(GridTime start, GridTime end, CalendarUnit unit,
                                       std::size_t max_count) const;

 private:
  absl::TimeZone zone_ = absl::UTCTimeZone();
  bool replaces_system_zone_ = false;
};

}  // namespace zomara
