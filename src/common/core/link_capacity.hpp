#pragma once

#include "common/core/grid.hpp"
#include "common/core/link_traffic.hpp"
#include "common/core/options.hpp"

namespace zomara {

/// The bus nodes' heartbeats to three coordinators.
inline constexpr double heartbeat_kbit_s = 10;
inline constexpr double max_link_share = 0.95;

/// With no leader, every relay of a substation repeats each of its openings.
inline constexpr double log_share = 0.1;

/// On a limited link, frames omit older samples. A longer frame delays the next one, which would
/// otherwise be longer still.
inline constexpr Duration max_frame_span = 500ms;

/// An upper estimate of the time between the frames of any substation, on links that also carry log
/// records. It is at most `max_frame_span`, and 0 for unlimited links.
Duration estimate_frame_interval(const Grid& grid, const SystemOptions& options);

/// Throws `InputError` if `options.link_kbit_s` is too slow for some substation. With
/// `options.unit_meters`, every unit counts as metered.
void check_link_capacity(const Grid& grid, const SystemOptions& options);

}  // namespace zomara
