#pragma once

#include <string>

#include "coordinator/switching/switching.hpp"

namespace zomara {

/// Starts a manual shed, or adds `command.mw` to the running one. It stops a running restore.
SwitchingResult start_manual_shed(const ManualShedCommand& command,
                                  const std::string& operator_name, const SwitchingContext& context,
                                  wire::SwitchingState& state);

/// True within `incident_hold_time` of an automatic opening. A manual shed then orders nothing.
bool is_manual_shed_suspended(const SwitchingContext& context);

/// Cancels the shed's step during an incident. Its feeders are planned again afterward. Returns
/// true if `state` changed.
bool cancel_suspended_step(const SwitchingContext& context, wire::SwitchingState& state);

/// Starts the running shed's next step, or ends the shed. Returns true if `state` changed.
bool plan_manual_shed_step(const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
