#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/switching/command.hpp"
#include "coordinator/switching/program.hpp"
#include "coordinator/switching/result.hpp"

// The program that opens the feeders of dead buses before a black start.

namespace zomara {

/// What a `DeadAreaCommand` would do now. The lists of feeders have only closed ones.
struct DeadAreaPreview {
  std::optional<SwitchingResult> refusal;
  std::vector<BusId> buses;
  std::vector<FeederId> opened_feeders;
  /// Unsheddable, protected or in shadow mode. Their load returns with the voltage.
  std::vector<FeederId> retained_feeders;
};

DeadAreaPreview preview_dead_area(const DeadAreaCommand& command, const SwitchingContext& context);

/// Starts the program, or adds the feeders of `command` to the running one.
SwitchingResult start_dead_area_opening(const DeadAreaCommand& command,
                                        const std::string& operator_name,
                                        const SwitchingContext& context,
                                        wire::SwitchingState& state);

/// Counts the openings of `obeyed_orders`, and forgets each feeder that is open or has voltage.
void advance_dead_area_opening(const std::vector<wire::BreakerOrder>& obeyed_orders,
                               const SwitchingContext& context, wire::SwitchingState& state);

/// Returns what keeps the running program from its next step.
std::optional<ProgramWait> find_dead_area_wait(const SwitchingContext& context,
                                               const wire::SwitchingState& state);

/// Starts the running program's next step if it is due, or ends the program.
void plan_dead_area_step(const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
