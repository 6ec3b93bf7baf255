#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// The two distinct concentrators that serve every relay of one substation.
using ConcentratorPair = std::array<NodeId, 2>;

/// `first_feeder` is the substation's `feeders.front()`. `concentrator_count` is at least 2.
ConcentratorPair get_concentrators(FeederId first_feeder, std::uint32_t concentrator_count);

ConcentratorPair get_concentrators(const Substation& substation, std::uint32_t concentrator_count);

/// The substations that `concentrator` serves, in id order.
std::vector<SubstationId> list_served_substations(const Grid& grid, NodeId concentrator,
                                                  std::uint32_t concentrator_count);

/// By feeder: the index of `concentrator` in the feeder's pair, or 0 if it is not in it. It selects
/// a gateway, so the two concentrators of a relay reach it through different processes.
std::vector<std::uint8_t> list_pair_indexes(const Grid& grid, NodeId concentrator,
                                            std::uint32_t concentrator_count);

/// A relay alternates between its concentrators, and adjacent breakers are in antiphase. Each
/// concentrator therefore receives every relay at 25 Hz and every substation at 50 Hz.
constexpr NodeId get_report_destination(const ConcentratorPair& concentrators,
                                        std::uint32_t breaker_index, GridTime sample_time) {
  return concentrators[(sample_time.time_since_epoch() / sample_period + breaker_index) & 1];
}

}  // namespace zomara
