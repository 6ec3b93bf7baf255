#pragma once

#include <Eigen/Core>
#include <optional>
#include <span>

#include "concentrator/estimation/grid_playback.hpp"

namespace zomara {

/// R/X is uniform in its range, and the reactances add a little to that.
inline constexpr double max_loss_sigmas = 2;

/// The power balance of one sample, in MW:
///   surplus = level + sum of (coefficient * term) + model errors + oscillation + noise.
/// The level is what no unit and no feeder explains. It rises when an unmetered source is lost.
struct BalanceEquation {
  /// The first terms are the errors of modelled machines. Each coefficient is standard normal.
  enum Term : std::uint8_t { governor = machine_error_count, line_loss, unknown_flow, term_count };

  bool is_valid = false;
  double surplus_mw = 0;  ///< Units, less feeders, less nameplate line losses.
  Eigen::Matrix<double, term_count, 1> terms_mw = decltype(terms_mw)::Zero();
  double noise_mw = 0;         ///< The standard deviation of an error of this sample alone.
  double model_error_mw = 0;   ///< That of an error that lasts for part of a swing.
  double swing_error_mw = 0;   ///< That of the modelled rotors' power, whose energy is bounded.
  double drift_mw = 0;         ///< That of the level's change since the previous sample.
  double unread_drift_mw = 0;  ///< That of a further change, by openings that nobody measures.
  double modelled_share = 0;   ///< Of the inertia. It scales an oscillation.
};

/// A sinusoid whose phasor changes at a rate that is a random walk.
struct Oscillation {
  double step_rad = 0;      ///< For each sample.
  double amplitude_mw = 0;  ///< The standard deviation of its first phasor.
  double growth_mw = 0;     ///< That of the change of the rate with each sample.
};

/// The level may jump before equation `index`, by an amount with this standard deviation.
struct LevelJump {
  int index = 0;
  double sigma_mw = 0;
  bool is_gradual = false;  ///< It includes the unread drift until the next jump.
};

struct LevelFit {
  Eigen::VectorXd jumps_mw;
  Eigen::MatrixXd covariance;                 ///< Of `jumps_mw`.
  std::vector<PowerEstimate> earlier_levels;  ///< By jump, from the equations before it.
  std::vector<double> innovations;  ///< By equation, in standard deviations, or 0 if it is invalid.
  double log_likelihood = 0;

  /// The sum of the jumps from `first` to before `end`.
  PowerEstimate sum_jumps(Eigen::Index first, Eigen::Index end) const;
};

/// A Kalman filter over `equations`. `jumps` ascend by index.
LevelFit fit_levels(std::span<const BalanceEquation> equations, std::span<const LevelJump> jumps,
                    const std::optional<Oscillation>& oscillation = {});

}  // namespace zomara
