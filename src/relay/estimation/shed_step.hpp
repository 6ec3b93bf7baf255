#pragma once

#include "relay/estimation/hypothesis.hpp"

namespace zomara {

/// How a step of one coupled MW in the newest period changes that period's sample.
struct StepSignature {
  /// `voltage_ratio` is the step's voltage change relative to a loss's. `apparent_ratio` is the
  /// apparent MW for each coupled MW. The signs are those of a step that removes load.
  StepSignature(const SampleContext& context, const SwingFilter& filter, double voltage_ratio,
                double apparent_ratio);

  static StepSignature from_loss(const SampleContext& context, const Hypothesis& hypothesis);
  static StepSignature from_shed(const SampleContext& context, const Hypothesis& hypothesis);

  /// The change of the sample's frequency and voltage.
  Eigen::Vector2d get_direction() const { return {(spike_hz + ramp_hz) / 2, rise_pu}; }
  /// The covariance of that change for a step of `size_mw`.
  Eigen::Matrix2d compute_covariance(double size_mw) const;

  /// Returns the size of the step that best explains `innovation`, and leaves the residual there.
  Gaussian extract_size_mw(Innovation& innovation) const;

  /// Adds the errors of a step whose mean square size is `square_mw2`.
  void add_errors(double square_mw2, const StepLaw& law, Hypothesis& hypothesis) const;

  double spike_hz;  ///< The phase shift, as a mean frequency over the period.
  double ramp_hz;   ///< What the change of RoCoF adds to that mean.
  double rise_pu;
  double spike_variance_hz2;
  double rise_variance_pu2;
};

inline constexpr double typical_apparent_ratio = 2.2;

/// The apparent MW for each coupled MW: 1 / k, times the table's inertia over what remains.
double get_apparent_ratio(const Hypothesis& hypothesis);

/// The scale of one feeder's load, in apparent MW.
inline double get_feeder_mw(const SwingDynamics& dynamics) { return 0.004 * dynamics.load_mw; }

/// Applies shed load of `coupled_mw.mean` to a hypothesis with a loss. Returns the change of state
/// for one standard deviation of `coupled_mw`, which the caller must account for.
SwingFilter::Vector apply_shed(const SampleContext& context, Gaussian coupled_mw,
                               Hypothesis& hypothesis);

/// A feeder that exported `coupled_mw` opens. It counts as negative shed load.
void apply_export_opening(const SampleContext& context, Gaussian coupled_mw,
                          Hypothesis& hypothesis);

/// Allows for `sigma_mw` of apparent MW that were shed, or were not, with no sign in the voltage.
void allow_unseen_shed(double sigma_mw, Hypothesis& hypothesis);

}  // namespace zomara
