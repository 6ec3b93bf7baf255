#pragma once

#include <vector>

#include "coordinator/switching/command.hpp"
#include "coordinator/switching/restore_scope.hpp"
#include "coordinator/switching/result.hpp"

// The restore program.

namespace zomara {

/// A leader that plans a step has seen every excursion up to this long before.
inline constexpr Duration max_trace_delay = 2s;

/// Starts a restore, which suspends a running manual shed, or joins the same restore if it is
/// running. The result is a refusal or is pending.
SwitchingResult start_restore(const RestoreCommand& command, const CommandOrigin& origin,
                              const SwitchingContext& context, wire::SwitchingState& state);

/// Counts the closings of `obeyed_orders` and of the scope, and stops a restore that cannot
/// continue.
void advance_restore(const std::vector<wire::BreakerOrder>& obeyed_orders,
                     const SwitchingContext& context, wire::SwitchingState& state);

/// Starts the running restore's next step if it is due, or ends the restore.
void plan_restore_step(const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
