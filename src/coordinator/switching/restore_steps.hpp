#pragma once

#include "coordinator/switching/switching.hpp"

namespace zomara {

/// Removes the openings that have been undone, and counts their load against the headroom. That
/// includes a breaker that obeyed after its step had ended. Returns true if `state` changed.
bool record_closings(const SwitchingContext& context, wire::SwitchingState& state);

/// True if `record_closings` has seen a closing that answers the request at `request_time`.
bool has_closed_since(const wire::SwitchingProgram& program, GridTime request_time);

/// Stops a restore that has closed nothing for too long, or only withdraws its redundant requests.
/// Returns true if `state` changed.
bool stop_idle_restore(const SwitchingContext& context, wire::SwitchingState& state);

/// Returns what keeps the running restore from its next step.
std::optional<ProgramWait> find_restore_wait(const SwitchingContext& context,
                                             const wire::SwitchingState& state);

/// Starts the running restore's next step, or ends the restore. Returns true if `state` changed.
bool plan_restore_step(const SwitchingContext& context, wire::SwitchingState& state);

/// Returns the refusal reason of a restore that has closed no breaker since its request.
std::string_view find_start_failure(const SwitchingContext& context,
                                    const wire::SwitchingState& state);

}  // namespace zomara
