#pragma once

#include <optional>

#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "model/ac/common_parameters.hpp"

namespace zomara {

struct RecordedTrip;

/// The ratio of true to nameplate kinetic energy.
struct InertiaFactor {
  double value = 1;
  double relative_sigma = 0;
};

/// What one recorded unit trip shows.
struct TripMeasurement {
  GridTime onset;
  InertiaFactor factor;
  ParameterEstimates parameters;  ///< From frequency and voltage alone.
  bool uses_feeder_mw = false;    ///< For `factor`. False if it contradicts frequency and voltage.
};

/// Returns nothing if the model does not explain the trace, as after a second loss or a line fault.
/// It simulates the trip many times, so it belongs on a worker thread. It is deterministic.
std::optional<TripMeasurement> fit_trip(const Grid& grid, const SystemOptions& options,
                                        const RecordedTrip& trip);

/// Returns the estimate after `measurement`. Apply each measurement once.
InertiaFactor update_inertia_factor(const InertiaFactor& prior, const InertiaFactor& measurement);

}  // namespace zomara
