#pragma once

#include <string>

#include "coordinator/switching/command.hpp"
#include "coordinator/switching/opening_steps.hpp"
#include "coordinator/switching/restore_request.hpp"

namespace zomara {

/// Starts a manual shed, or adds `command` to the running one. It stops a running restore.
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

/// Counts the openings of `obeyed_orders`, and ends or resumes the shed by the `answers` to restore
/// requests.
void advance_manual_shed(const std::vector<wire::BreakerOrder>& obeyed_orders,
                         const std::vector<RequestAnswer>& answers, const SwitchingContext& context,
                         wire::SwitchingState& state);

/// Returns what keeps the running shed from its next step.
std::optional<ProgramWait> find_manual_shed_wait(const SwitchingContext& context,
                                                 const wire::SwitchingState& state);

/// Starts the running shed's next step if it is due, or ends the shed.
void plan_manual_shed_step(const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
