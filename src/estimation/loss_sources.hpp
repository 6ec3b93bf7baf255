#pragma once

#include "estimation/onset_likelihood.hpp"
#include "estimation/source_estimate.hpp"

namespace zomara {

/// What was known at the onset of one loss. Hypotheses that branch later share it.
struct Loss {
  // When a rotor that is swinging leaves, bus frequency jumps and the swing changes. Both are
  // relative to the rotor's share of the inertia times `earlier_swing_mw`.
  static constexpr double swing_jump_s = 0.25;
  static constexpr double swing_change_ratio = 0.5;

  int count = 1;  ///< Of the incident's losses, this one included.
  GridTime first_onset;
  GridTime onset;
  double onset_sigma_s = 0;
  bool has_step = true;
  bool is_tied = false;  ///< Its step is measured relative to those of the earlier losses.
  double earlier_swing_mw = 0;
  Gaussian relief_ratio;
  std::array<float, max_unit_count> governor_mw{};  ///< By unit: the response so far.
  OnsetFactor prior;
  SourceList earlier;  ///< The most probable is first.
};

/// Appends an estimate for each source that `loss` could have: a unit at its tabled output or at
/// another, a unit that is starting, several units, or no unit. `filter` has tracked the loss.
/// Sources under `min_weight`, or far less probable than the others, are omitted.
void estimate_sources(const OperatingPoint& point, const SwingDynamics& dynamics,
                      const SwingFilter& filter, const Loss& loss, double min_weight,
                      SourceList& sources);

}  // namespace zomara
