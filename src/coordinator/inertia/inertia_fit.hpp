#pragma once

#include "coordinator/inertia/trip_ensemble.hpp"
#include "coordinator/inertia/trip_fit.hpp"

namespace zomara {

struct InertiaSolution {
  InertiaFactor factor;
  double misfit = 0;  ///< The mean squared residual, in units of its variance.
  /// The strongest evidence, in standard deviations, for a step of power besides the unit's output.
  double step_sigmas = 0;
};

/// Fits the swing equation to one trip:
///   measured frequency = frequency that the power gives at nameplate inertia / factor + r.
/// The remainder r holds all that is not measured: rotor swings, phase jumps, line losses and
/// governors. `ensemble` gives its mean and covariance, and generalized least squares then gives
/// the factor. Returns nothing if `ensemble` is too small.
std::optional<InertiaSolution> fit_inertia(const Grid& grid, const SystemOptions& options,
                                           const RecordedTrip& trip, const TripEnsemble& ensemble,
                                           LoadResponse load_response);

}  // namespace zomara
