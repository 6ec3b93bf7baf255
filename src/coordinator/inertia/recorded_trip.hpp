#pragma once

#include <vector>

#include <Eigen/Core>

#include "common/core/time.hpp"
#include "model/ac/power_flow.hpp"

namespace zomara {

/// The fitted window. It spans more than one period of a slow generator swing.
inline constexpr int trip_sample_count = 100;

/// Means over the fleet, by sample, as changes from before the trip.
struct TripTrace {
  Eigen::ArrayXd frequency_hz = Eigen::ArrayXd::Zero(trip_sample_count);
  Eigen::ArrayXd voltage_pu = frequency_hz;
  Eigen::ArrayXd load_pu = frequency_hz;    ///< Of the closed feeders.
  Eigen::ArrayXd spread_hz = frequency_hz;  ///< Between the highest and the lowest bus.
  double initial_load_mw = 0;
};

struct RecordedOpening {
  int sample = 0;  ///< The first that shows the breaker open.
  BusId bus{};
  double mw = 0;
};

/// What the control centre recorded of one unit trip from a steady state. Sample 0 is one period
/// after time 0, and the trip is within the first few samples.
struct RecordedTrip {
  GridTime start_time;  ///< Time 0.
  UnitId unit{};
  double loss_mw = 0;
  AcOperatingPoint point;
  std::vector<RecordedOpening> openings;  ///< By sample.
  Eigen::ArrayXXd bus_weights;            ///< Of the means in `trace`, by bus and sample.
  TripTrace trace;
};

}  // namespace zomara
