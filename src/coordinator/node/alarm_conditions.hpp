#pragma once

#include <vector>

#include "coordinator/node/alarms.hpp"
#include "coordinator/node/observations.hpp"

namespace zomara {

/// Acknowledging this alarm clears it, and permits restores again.
inline constexpr const char* rollback_alarm_id = "store_rolled_back";

/// Returns an alarm, without times or acknowledgement, for each abnormal condition that holds.
std::vector<Alarm> evaluate_alarm_conditions(Now now, const Observations& node);

}  // namespace zomara
