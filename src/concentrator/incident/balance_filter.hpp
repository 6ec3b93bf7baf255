#pragma once

#include "concentrator/estimation/grid_playback.hpp"

namespace zomara {

/// The power balance of one sample, in MW:
///   supplied = earlier imbalance + steps + sum of (coefficient * term) + model error + noise.
struct BalanceRow {
  /// Each has an unknown coefficient, which the filter estimates.
  enum Term : std::uint8_t {
    line_loss = machine_error_count,  ///< If resistance equalled reactance.
    unknown_flow,  ///< The same for flows that no telemetry gives, at their standard error.
    governor,
    voltage,          ///< The load times its relative change of voltage.
    squared_voltage,  ///< The same for its square,
    frequency,        ///< and for frequency.
    motor,            ///< How much more the load would draw if it were all motors.
    term_count
  };

  bool is_valid = false;
  float supplied_mw = 0;  ///< By the playback's rotors and governors, and by shed load.
  float inertial_mw = 0;  ///< The rotors' part of that.
  std::array<float, term_count> terms_mw{};
  float noise_mw = 0;        ///< The standard deviation of an error of this sample alone.
  float model_error_mw = 0;  ///< That of an error that lasts for part of a swing.

  /// The imbalance, if each coefficient has its typical value.
  double get_typical_mw() const;
};

/// A change of the deficit. Rows are counted from the first.
struct BalanceStep {
  int first_row = 0;
  PowerEstimate prior;
  /// Until the next step, its size may drift by this standard deviation with each row.
  double drift_mw = 0;
  /// Up to this much load may open unseen, from `first_unseen_row` to `last_unseen_row`.
  double unseen_mw = 0;
  int first_unseen_row = 0;
  int last_unseen_row = 0;
};

/// The joint distribution of what a step was and what it is now.
struct StepEstimate {
  PowerEstimate initial;
  PowerEstimate present;
  double covariance = 0;

  /// Returns `present`, given an independent measurement of the initial size.
  PowerEstimate apply_measurement(const PowerEstimate& measured) const;
};

struct BalanceFit {
  std::vector<StepEstimate> steps;
  double log_likelihood = 0;
};

/// A Kalman filter over `rows`. The earlier imbalance drifts by `ambient_drift_mw` with each row.
BalanceFit filter_balance(const std::vector<BalanceRow>& rows,
                          const std::vector<BalanceStep>& steps, double ambient_drift_mw);

}  // namespace zomara
