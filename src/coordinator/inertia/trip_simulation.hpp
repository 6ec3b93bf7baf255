#pragma once

#include "common/core/options.hpp"
#include "coordinator/inertia/recorded_trip.hpp"
#include "model/ac/system.hpp"

namespace zomara {

/// Returns the samples that the fleet would record if the unit of `trip` left
/// `system` at `trip_time`, and the same breakers opened. `opening_leads` has an entry for each
/// sample to simulate: how long before that sample its breakers open.
TripTrace simulate_trip(AcSystem system, const SystemOptions& options, const RecordedTrip& trip,
                        Duration trip_time, const std::vector<Duration>& opening_leads);

}  // namespace zomara
