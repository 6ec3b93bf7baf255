#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// The values are part of the stored format.
enum class AlarmSeverity : std::uint8_t { critical, warning, advisory };

std::string_view to_string(AlarmSeverity severity);

/// One occurrence of an abnormal condition. All feeders with the same condition share one alarm.
/// A time at the epoch means never.
struct Alarm {
  std::string id;  ///< Names the condition, such as "relay_unreachable".
  AlarmSeverity severity = AlarmSeverity::warning;
  std::string message;
  std::vector<FeederId> feeders;  ///< Ascending. A cleared alarm has only the first 100.
  /// When the condition began, or last spread to another feeder or became more severe.
  GridTime raised_time;
  GridTime first_raised_time;
  GridTime cleared_time;
  std::size_t feeder_count = 0;
  /// An acknowledgement ends when the alarm is raised again.
  bool is_acknowledged = false;
  std::string acknowledged_by;
  GridTime acknowledged_time;
  std::set<std::string> nodes;  ///< The servers, or other subjects, that have the condition.
  std::vector<stored::StuckBreaker> stuck_breakers;  ///< For `breaker_stuck`, as in `feeders`.

  bool is_active() const { return cleared_time == GridTime(); }
};

}  // namespace zomara
