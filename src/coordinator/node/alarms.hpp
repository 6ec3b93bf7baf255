#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

enum class AlarmSeverity : std::uint8_t { critical, warning, advisory };

std::string_view to_string(AlarmSeverity severity);

/// One abnormal condition. All feeders with the same condition share one alarm.
struct Alarm {
  std::string id;  ///< Stable while the condition lasts, such as "relay_unreachable".
  AlarmSeverity severity = AlarmSeverity::warning;
  std::string message;
  std::vector<FeederId> feeders;
  GridTime raised_time;  ///< When this coordinator first saw the condition.
  /// An acknowledgement ends when the condition clears or spreads to another feeder.
  bool is_acknowledged = false;
  std::string acknowledged_by;
};

}  // namespace zomara
