#pragma once

#include <vector>

#include "sim/scenario/scenario.hpp"

namespace zomara {

/// Returns the relays that each of `scenario.events` selects. `ranking` lists the feeders in rank
/// order at time 0; if it is empty, `rank:` selects nothing.
std::vector<std::vector<FeederId>> select_relays(const Scenario& scenario,
                                                 const std::vector<FeederId>& ranking);

}  // namespace zomara
