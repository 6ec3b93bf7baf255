#pragma once

#include "coordinator/switching/switching.hpp"

namespace zomara {

/// Starts a restore, which stops a running manual shed, or joins the same restore if it is running.
/// The result is a refusal or is pending.
SwitchingResult start_restore(const RestoreCommand& command, const CommandOrigin& origin,
                              const SwitchingContext& context, wire::SwitchingState& state);

}  // namespace zomara
