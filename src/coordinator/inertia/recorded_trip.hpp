#pragma once

#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "coordinator/inertia/inertia_estimator.hpp"

namespace zomara {

/// The fitted window. It spans about one period of the slowest generator swing.
inline constexpr int trip_sample_count = 70;

/// Changes from the values before the trip.
struct TraceDeviation {
  double frequency_hz = 0;
  double voltage_pu = 0;
  double load_ratio = 0;
};

/// One concentrator's mean over `buses`. Sample 0 is the first after the trip.
struct RecordedTrace {
  std::vector<BusId> buses;
  std::vector<std::optional<TraceDeviation>> samples;
  double initial_rocof_hz_per_s = 0;  ///< Just before the trip.
};

/// What the control centre recorded of one unit trip from a steady state.
struct RecordedTrip {
  UnitId unit{};
  std::vector<bool> is_online;    ///< By unit, after the trip.
  std::vector<double> output_mw;  ///< By unit, before the trip.
  std::vector<RecordedTrace> traces;
  std::vector<double> shed_mw;  ///< By sample: the load opened since the previous one.
};

/// Fits the swing model to `trip`. Returns nothing if the model does not explain it, as after a
/// second loss or a line fault.
std::optional<InertiaFactor> fit_inertia(const Grid& grid, double nominal_hz,
                                         const RecordedTrip& trip);

}  // namespace zomara
