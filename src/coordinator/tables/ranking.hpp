#pragma once

#include <cstdint>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// A new order activates this long after the first table that carries it, when every table without
/// it has expired.
inline constexpr Duration activation_delay = 30200ms;

/// Returns how many rotations, manual and periodic, apply at `time`.
std::uint64_t get_rotation(const stored::Settings& settings, GridTime time);

/// Returns the settings of `feeder`, which are empty if no operator has changed it.
const stored::FeederSettings& get_overrides(const stored::Settings& settings, FeederId feeder);

/// Returns the feeders that are protected or inhibited at `time`, ascending.
std::vector<std::uint32_t> list_blocked_feeders(const stored::Settings& settings, GridTime time);

/// Ranks every feeder by price for an order that activates at `time`, and leaves `order_id` 0.
/// Each substation's feeders are spread evenly over their price, so a cut that ends inside a price
/// takes the same share from every substation. Loads play no part.
stored::Order compute_order(const Grid& grid, const stored::Settings& settings, GridTime time);

}  // namespace zomara
