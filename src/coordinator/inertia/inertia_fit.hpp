#pragma once

#include "common/core/random.hpp"
#include "coordinator/inertia/inertia_estimator.hpp"
#include "coordinator/inertia/recorded_trip.hpp"

namespace zomara {

/// Fits the swing equation to one trip:
///   measured frequency = frequency that the measured power gives at nameplate inertia / factor +
///   r.
/// The remainder r holds all that is not measured: rotor swings, phase jumps, line losses and
/// governors. Simulations of the same trip on perturbed models give its mean and covariance, and
/// generalized least squares then gives the factor.
class InertiaFit {
 public:
  /// `grid` and `options` must outlive the fit. Throws `PowerFlowError`.
  InertiaFit(const Grid& grid, const SystemOptions& options, RecordedTrip trip);

  /// From time 0 of the recording.
  Duration get_trip_time() const { return trip_time_; }

  /// Runs one simulation, so that the caller's thread is never held for long. Returns false once
  /// there are enough.
  bool add_simulation();

  /// Returns nothing if the model does not explain the trace, as after a second loss or a line
  /// fault.
  std::optional<InertiaFactor> compute_factor() const;

 private:
  struct Solution {
    InertiaFactor factor;
    double misfit = 0;  ///< The mean squared residual, in units of its variance.
  };

  std::optional<Solution> solve_least_squares() const;
  Duration fit_trip_time() const;
  void simulate_perturbed_model();
  double sum_remaining_energy_mw_s(const std::vector<Unit>& units) const;
  Eigen::VectorXd compute_swing_hz(const TripTrace& trace) const;
  Eigen::MatrixXd compute_noise_covariance() const;

  const Grid& grid_;
  const SystemOptions& options_;
  RecordedTrip trip_;
  double hz_per_mw_s_;         ///< At nameplate inertia.
  double central_factor_ = 1;  ///< Of the inertia of the simulated models.
  Duration trip_time_;
  Random random_{1};
  int attempt_count_ = 0;
  // By simulation of the current pass.
  std::vector<Eigen::VectorXd> remainders_;
  std::vector<double> inverse_factors_;
};

}  // namespace zomara
