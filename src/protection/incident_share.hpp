#pragma once

#include <cstddef>

#include "protection/fleet_ledger.hpp"

namespace zomara {

/// A feeder takes at most 13 bytes of a share.
inline constexpr int max_share_feeder_count = 90;

/// Appends one feeder to `share`, whose `as_of_ns` is already set.
void append_observation(FeederId feeder, const FeederObservation& observation,
                        wire::IncidentShare& share);

/// Whether the arrays of `share` have one length and name only feeders below `feeder_count`.
bool has_valid_observations(const wire::IncidentShare& share, std::size_t feeder_count);

FeederObservation read_observation(const wire::IncidentShare& share, int index);

}  // namespace zomara
