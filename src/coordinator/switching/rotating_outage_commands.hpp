#pragma once

#include <string>

#include "coordinator/switching/command.hpp"
#include "coordinator/switching/context.hpp"
#include "coordinator/switching/result.hpp"
#include "coordinator/switching/switching.pb.h"

namespace zomara {

/// Throws `InputError` for times or a selection outside the limits, before it changes `state`.
SwitchingResult start_rotating_outage(const OutagePlanCommand& command, const CommandOrigin& origin,
                                      const SwitchingContext& context, wire::SwitchingState& state);

SwitchingResult apply_outage_action(const OutageActionCommand& command, const CommandOrigin& origin,
                                    const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
