#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/result.hpp"

// Why a restore closes nothing.

namespace zomara {

SwitchingResult make_interlock_refusal(const Interlock& interlock);

/// A transient failure refuses nothing, because each step checks the interlocks again.
std::optional<SwitchingResult> find_interlock_refusal(double next_load_mw,
                                                      const SwitchingContext& context,
                                                      const wire::SwitchingState& state);

/// Returns a refusal for the first reason that keeps any of `feeders` from being restored by name.
std::optional<SwitchingResult> find_exclusion_refusal(const std::vector<FeederId>& feeders,
                                                      const SwitchingContext& context,
                                                      const wire::SwitchingState& state);

SwitchingResult refuse_empty_restore(const wire::SwitchingProgram& program,
                                     const SwitchingContext& context,
                                     const wire::SwitchingState& state);

/// True if `program` has closed a breaker, and its amount leaves no room for the next feeder.
bool has_spent_amount(const wire::SwitchingProgram& program, const SwitchingContext& context,
                      const wire::SwitchingState& state);

/// Returns the refusal reason of a request that has timed out.
std::string_view find_start_failure(const SwitchingContext& context,
                                    const wire::SwitchingState& state);

/// Returns the refusal of a request that still waited when the restore completed or stopped.
SwitchingResult refuse_ended_restore(const SwitchingContext& context,
                                     const wire::SwitchingState& state);

}  // namespace zomara
