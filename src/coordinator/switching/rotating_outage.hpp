#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "coordinator/switching/program.hpp"
#include "coordinator/switching/result.hpp"

// The life cycle and the steps of a rotating outage.

namespace zomara {

/// Returns the load that can open and still leave enough armed for a trip of the largest unit.
double get_coverage_margin_mw(const SwitchingContext& context);

/// Returns true if a rotating outage had begun to switch, and is now suspended for `reason`.
bool suspend_begun_outage(std::string_view reason, GridTime now, wire::SwitchingState& state);

/// Its feeders stay open, and a restore may close them.
void end_rotating_outage(ProgramEvent event, std::string_view stop_reason, GridTime now,
                         wire::SwitchingState& state);

/// Follows the results of `obeyed_orders`, and suspends the rotating outage after a trip.
void advance_rotating_outage(const std::vector<wire::BreakerOrder>& obeyed_orders,
                             const SwitchingContext& context, wire::SwitchingState& state);

/// Returns what keeps the rotating outage from a step that is due.
std::optional<ProgramWait> find_rotating_outage_wait(const SwitchingContext& context,
                                                     const wire::SwitchingState& state);

/// True if the open feeders differ from the group, or the group lacks load, and the running program
/// has made no progress for `program_idle_timeout`.
bool is_outage_stalled(GridTime now, const wire::SwitchingState& state);

/// Starts the next step if it is due, or ends the rotating outage.
void plan_rotating_outage_step(const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
