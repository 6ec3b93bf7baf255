#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/restore_scope.hpp"
#include "coordinator/switching/result.hpp"

// Which feeders a restore closes next, and when.

namespace zomara {

/// Returns the longest prefix of `candidates` within the step size, the headroom and
/// `remaining_mw`. A feeder larger than the step size closes alone.
std::vector<FeederId> limit_closing_step(const std::vector<FeederId>& candidates,
                                         double remaining_mw, const SwitchingContext& context,
                                         const wire::SwitchingState& state);

ProgramWait make_interlock_wait(const Interlock& interlock);

/// Returns what, besides the interlocks, delays a closing step that answers no request.
std::optional<ProgramWait> find_closing_wait(const std::vector<FeederId>& step,
                                             const SwitchingContext& context,
                                             const wire::SwitchingState& state);

/// Returns what keeps the running restore from its next step in the island of `context`.
std::optional<ProgramWait> find_island_wait(const SwitchingContext& context,
                                            const wire::SwitchingState& state);

/// Returns the wait of the first island that has one.
std::optional<ProgramWait> find_restore_wait(const SwitchingContext& context,
                                             const wire::SwitchingState& state);

/// Returns the next step among the restore's `feeders`, or none if the restore is complete.
std::vector<FeederId> select_restore_step(const OutstandingFeeders& feeders,
                                          const SwitchingContext& context,
                                          const wire::SwitchingState& state);

}  // namespace zomara
