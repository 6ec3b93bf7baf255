#pragma once

#include "coordinator/inertia/trip_ensemble.hpp"

namespace zomara {

/// Regresses each common parameter on the traces of `ensemble`, and applies the regression to
/// `trace`. The sigma is its leave-one-out error on `ensemble`, plus the effect of sensor noise.
ParameterEstimates fit_parameters(const TripTrace& trace, const TripEnsemble& ensemble,
                                  LoadResponse load_response);

}  // namespace zomara
