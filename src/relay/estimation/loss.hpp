#pragma once

#include "relay/estimation/onset_likelihood.hpp"
#include "relay/estimation/source_estimate.hpp"

namespace zomara {

/// What was known at the onset of one loss. Hypotheses that branch later share it.
struct Loss {
  // When a rotor that is swinging leaves, bus frequency jumps and the swing changes. Both are
  // relative to the rotor's share of the inertia times `earlier_swing_mw`.
  static constexpr double swing_jump_s = 0.25;
  static constexpr double swing_change_ratio = 0.5;

  int count = 1;  ///< Of the incident's losses, this one included.
  GridTime first_onset;
  GridTime previous_onset;  ///< Of the newest earlier loss that mattered.
  GridTime onset;
  double extra_age_sigma_s =
      0;  ///< If it may have happened before the period that ends at `onset`.
  bool has_step = true;
  bool is_tied = false;  ///< Its step is measured relative to those of the earlier losses.
  bool follows_imbalance = false;  ///< Frequency was moving with no step, as when a unit starts.
  double start_change_hz = 0;  ///< Frequency before it, from that at the start of the disturbance.
  double start_rocof_hz_per_s = 0;
  double earlier_swing_mw = 0;
  Gaussian relief_ratio;
  std::array<float, max_tabled_unit_count> governor_mw{};  ///< By unit: the response so far.
  OnsetFactor prior;
  SourceList earlier;  ///< The most probable is first.

  /// The covariance of `onset_jump_hz` and `onset_spike_hz`, from the bus's RoCoF, its phase spike
  /// and the variance of the jump that the loss of a rotor causes.
  Eigen::Matrix2d compute_jump_covariance(double rocof_hz_per_s, double spike_hz,
                                          double rotor_hz2) const;
};

}  // namespace zomara
