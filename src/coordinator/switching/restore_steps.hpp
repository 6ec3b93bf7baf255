#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "coordinator/switching/restore_scope.hpp"
#include "coordinator/switching/result.hpp"

// Which feeders a restore closes next, and when.

namespace zomara {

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
