#pragma once

#include "common/core/options.hpp"
#include "common/core/random.hpp"
#include "coordinator/inertia/recorded_trip.hpp"
#include "model/ac/common_parameters.hpp"

namespace zomara {

/// Whether a fit reads the feeders' MW during the trip. If not, the ensemble covers their response.
enum class LoadResponse : std::uint8_t { measured, assumed };

struct SimulatedTrip {
  TripTrace trace;
  double inverse_factor = 1;  ///< Nameplate inertia over this model's.
  std::map<CommonParameter, double> parameters;
};

/// One recorded trip, simulated on models with the errors that planning data may have.
struct TripEnsemble {
  Duration trip_time{};  ///< From time 0 of the recording.
  std::vector<SimulatedTrip> members;
};

/// Returns the kinetic energy of the `units` that are online after `trip`.
double sum_remaining_energy_mw_s(const std::vector<Unit>& units, const RecordedTrip& trip);

/// The ranges of the properties that a trip measures.
struct EnsembleRanges {
  UniformRange inertia_factor;
  std::map<CommonParameter, UniformRange> parameters;
};

/// Draws `count` models, and omits those that collapse or have no power flow. Throws
/// `PowerFlowError` if the typical one has none.
TripEnsemble simulate_ensemble(const Grid& grid, const SystemOptions& options,
                               const RecordedTrip& trip, const EnsembleRanges& ranges, int count,
                               Random& random);

}  // namespace zomara
