#pragma once

#include "common/core/grid.hpp"

namespace zomara {

/// Of each role, so that a majority remains when one fails.
inline constexpr std::uint32_t min_server_count = 3;

/// Of each role. A process bus has this many slots for concentrators' broadcasts.
inline constexpr std::uint32_t max_server_count = 32;

/// Replaces the feeders with `relay_count` smaller ones that have the same tariffs and total load.
/// Throws `InputError` if `relay_count` is less than the number of feeders.
void split_feeders(Grid& grid, std::size_t relay_count);

/// Fills `grid.substations`, and each feeder's substation and breaker index. The feeders of a bus
/// form one substation or, if `is_split`, several of about 12.
void group_substations(Grid& grid, bool is_split);

}  // namespace zomara
