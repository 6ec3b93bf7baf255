#pragma once

#include <string>

#include "coordinator/switching/command.hpp"
#include "coordinator/switching/context.hpp"
#include "coordinator/switching/result.hpp"
#include "coordinator/switching/switching.pb.h"

namespace zomara {

/// A replacement keeps the id of its program, but has a new one of these.
inline std::uint64_t get_plan_id(const wire::SwitchingProgram& program) {
  return Duration(program.started_ns()) / 1ms;
}

/// Throws `InputError` for times or a selection outside the limits, before it changes `state`.
SwitchingResult start_rotating_outage(const OutagePlanCommand& command, const CommandOrigin& origin,
                                      const SwitchingContext& context, wire::SwitchingState& state);

SwitchingResult apply_outage_action(const OutageActionCommand& command, const CommandOrigin& origin,
                                    const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
