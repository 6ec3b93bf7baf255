#pragma once

#include "common/core/options.hpp"
#include "coordinator/inertia/recorded_trip.hpp"

namespace zomara {

/// The instants that a recording leaves uncertain.
struct TripTiming {
  Duration trip_time{};  ///< From time 0 of the recording.
  /// For each sample to simulate: how long before it the openings that it shows occurred.
  std::vector<Duration> opening_leads;
};

/// Returns what the concentrators would have recorded of `trip` on each of `cases`, with its entry
/// of `timings`. There is no trace for a case that has no power flow or ends in a blackout.
std::vector<std::optional<TripTrace>> simulate_trips(std::span<const AcCase> cases,
                                                     std::span<const TripTiming> timings,
                                                     const SystemOptions& options,
                                                     const RecordedTrip& trip);

}  // namespace zomara
