#pragma once

#include <vector>

#include "coordinator/node/alarms.hpp"
#include "coordinator/node/observations.hpp"

namespace zomara {

/// Acknowledging this alarm clears it, and permits restores again.
inline constexpr const char* rollback_alarm_id = "store_rolled_back";
inline constexpr const char* load_shed_alarm_id = "load_shed";

/// Returns an alarm for each abnormal condition that holds. It has a `raised_time` only if a
/// measurement dates the condition, or if no start-up can cause it.
std::vector<Alarm> evaluate_alarm_conditions(Now now, const Observations& node);

}  // namespace zomara
