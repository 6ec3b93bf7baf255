#pragma once

#include <vector>

#include "common/core/grid.hpp"

namespace zomara {

/// The relays whose host and wide-area link the meter of `unit` shares: those of the first
/// substation at its bus. If the bus has no relay, the result is empty and the link is its own.
std::vector<FeederId> list_link_relays(const Grid& grid, UnitId unit);

}  // namespace zomara
