#pragma once

#include <vector>

#include "coordinator/switching/command.hpp"
#include "coordinator/switching/executor.hpp"
#include "coordinator/switching/result.hpp"
#include "coordinator/switching/stored_state.hpp"

namespace zomara {

/// Validates `command` and applies it to `state`. A refusal leaves `state` unchanged.
SwitchingResult apply_switching_command(const SwitchingCommand& command,
                                        const CommandOrigin& origin,
                                        const SwitchingContext& context,
                                        wire::SwitchingState& state);

/// While this is false, `advance_switching` and `get_switch_orders` have nothing to do.
bool is_switching_active(const wire::SwitchingState& state);

/// Advances the orders, the programs and the requests. Call it about every 100 ms on a copy of the
/// committed state. Returns the answers to pending requests, which must be committed with `state`.
std::vector<SwitchingResult> advance_switching(const SwitchingContext& context,
                                               wire::SwitchingState& state);

}  // namespace zomara
