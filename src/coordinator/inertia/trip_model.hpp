#pragma once

#include <Eigen/Core>

#include "coordinator/inertia/recorded_trip.hpp"

namespace zomara {

/// Predicts the traces of a recorded trip from the grid files and a vector of parameter errors.
/// Each parameter is scaled so that its prior is the standard normal distribution.
class TripModel {
 public:
  /// `grid` and `trip` must outlive the model.
  TripModel(const Grid& grid, double nominal_hz, const RecordedTrip& trip);

  Eigen::Index get_parameter_count() const;

  /// Predicted less recorded values, each divided by its standard deviation.
  Eigen::VectorXd compute_residuals(const Eigen::VectorXd& parameters) const;

  /// The kinetic energy of the units that stayed online, relative to their nameplates.
  double compute_inertia_factor(const Eigen::VectorXd& parameters) const;

 private:
  struct Values;

  Values decode_parameters(const Eigen::VectorXd& parameters) const;

  /// Returns rotor phases in cycles, units by samples.
  Eigen::MatrixXd simulate_phases(const Values& values) const;

  Eigen::ArrayXd compute_governor_demand_mw(const Eigen::ArrayXd& speed_hz) const;

  const Grid& grid_;
  const RecordedTrip& trip_;
  double nominal_hz_;
  double load_mw_ = 0;
  std::vector<double> voltage_deviation_pu_;  ///< By sample, averaged over the traces.

  Eigen::MatrixXd stiffness_mw_per_rad_;
  Eigen::MatrixXd trace_weights_;  ///< Traces by units.

  // By unit.
  Eigen::ArrayXd kinetic_energy_mw_s_;  ///< 0 for an offline unit, as is the damping.
  Eigen::ArrayXd damping_mw_per_hz_;
  Eigen::ArrayXd servo_time_s_;
  Eigen::ArrayXd turbine_time_s_;
  Eigen::ArrayXd loss_shares_;
  Eigen::ArrayXd load_shares_;
};

}  // namespace zomara
