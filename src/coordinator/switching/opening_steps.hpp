#pragma once

#include <optional>
#include <vector>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/result.hpp"
#include "coordinator/switching/switching.pb.h"

// The size and pace of the steps of every program that opens loaded feeders.

namespace zomara {

double sum_connected_load_mw(const std::vector<FeederId>& feeders, const SwitchingContext& context);

/// True if the feeder is closed, and no setting keeps it from being shed.
bool is_shed_permitted(FeederId id, const SwitchingContext& context);

/// Returns the longest prefix of `feeders` that the swing equation keeps inside the steady band. A
/// feeder too large for that opens alone, once frequency is near nominal. While the grid is
/// divided, each island has its own prefix.
std::vector<FeederId> select_opening_step(const std::vector<FeederId>& feeders,
                                          const SwitchingContext& context,
                                          const wire::SwitchingState& state);

/// Returns what keeps a step from opening the first of `feeders` now.
std::optional<ProgramWait> find_opening_wait(const std::vector<FeederId>& feeders,
                                             const SwitchingContext& context,
                                             const wire::SwitchingState& state);

}  // namespace zomara
