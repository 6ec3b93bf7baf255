#pragma once

#include <string>

#include "coordinator/switching/switching.hpp"

namespace zomara {

double sum_connected_load_mw(const std::vector<FeederId>& feeders, const SwitchingContext& context);

/// Starts a manual shed, or adds `command.mw` to the running one. It stops a running restore.
SwitchingResult start_manual_shed(const ManualShedCommand& command,
                                  const std::string& operator_name, const SwitchingContext& context,
                                  wire::SwitchingState& state);

/// Returns the answer that `command` would get now. If that is an acceptance, its `feeders` are
/// those that would open, including the remainder of a running shed.
SwitchingResult preview_manual_shed(const ManualShedCommand& command,
                                    const SwitchingContext& context, wire::SwitchingState state);

/// Returns a refusal if `command` would open a feeder outside its `previewed_feeders`. Loads vary,
/// so it may open one in addition to all of them.
std::optional<SwitchingResult> find_preview_refusal(const ManualShedCommand& command,
                                                    const SwitchingContext& context,
                                                    const wire::SwitchingState& state);

/// False within `incident_hold_time` of an automatic opening, or if a feeder of the shed's step has
/// been blocked since the step began.
bool may_continue_shed_step(const SwitchingContext& context, const wire::SwitchingState& state);

/// Counts the openings of ended steps, including those that were read late. Returns true if `state`
/// changed.
bool record_openings(const SwitchingContext& context, wire::SwitchingState& state);

/// Returns what keeps the running shed from its next step.
std::optional<ProgramWait> find_manual_shed_wait(const SwitchingContext& context,
                                                 const wire::SwitchingState& state);

/// Starts the running shed's next step, or ends the shed. Returns true if `state` changed.
bool plan_manual_shed_step(const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
