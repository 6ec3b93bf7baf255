#pragma once

#include <array>
#include <initializer_list>
#include <span>

#include <Eigen/Core>
#include <Eigen/LU>

#include "relay/estimation/gaussian.hpp"
#include "relay/estimation/operating_point.hpp"

namespace zomara {

/// The coefficients that all filters of one disturbance share.
struct SwingDynamics {
  explicit SwingDynamics(const OperatingPoint& point);

  /// The load that the voltage dip of a loss relieves at first, as a share of that loss.
  Gaussian compute_relief_ratio(double shed_mw) const;

  struct Mode {
    double rad_per_s = 0;
    double cosine = 0;  ///< Of one sample period's rotation, times its decay.
    double sine = 0;
  };

  std::array<Mode, 2> modes;
  double mode_decay = 1;  ///< Over one sample period.
  /// Two modes stand for many, so this share of each step turns into unpredicted swing in a second.
  double swing_diffusion_ratio = 0;
  double rocof_hz_per_mw_s = 0;  ///< At the table's inertia.
  double load_mw = 0;
  double nominal_hz = 0;
  StepLaw step_law;
};

/// A sample less its prediction: frequency in Hz, then voltage in pu.
struct Innovation {
  Eigen::Vector2d mean;
  Eigen::Matrix2d covariance;

  double compute_squared_distance() const { return mean.dot(covariance.inverse() * mean); }

  /// Each in its own standard deviations.
  Eigen::Array2d get_scores() const { return mean.array() / covariance.diagonal().array().sqrt(); }
};

/// A Kalman filter for the frequency and voltage at one bus. docs/estimator.md gives the equations.
///
/// It does not know the source of a loss. Its powers are therefore either *apparent* MW, which
/// would give the same RoCoF at the table's inertia, or *coupled* MW (see `StepLaw`).
class SwingFilter {
 public:
  enum State : std::uint8_t {
    coi_hz,            ///< Centre-of-inertia frequency, from its value at the start.
    period_mean_hz,    ///< Mean bus frequency over the newest sample period, with phase shifts.
    previous_mean_hz,  ///< The same for the period before. A sample is the mean of the two.
    slow_rocof_mw,     ///< Each mode is a rotating pair. This one is in phase with RoCoF.
    fast_rocof_mw,
    slow_frequency_mw,  ///< The part of each mode that is in phase with frequency.
    fast_frequency_mw,
    relief_mw,  ///< Load that the voltage dip relieves.
    dip_pu,     ///< Voltage is `level_pu` less this.

    // The states from here on change only at events.
    level_pu,
    prefault_level_pu,  ///< Used only in a sag.
    lost_mw,
    shed_mw,
    coupled_lost_mw,
    coupled_shed_mw,
    background_mw,   ///< Surplus that is not part of the incident: load wander and switching.
    response_scale,  ///< Of the governors and of the load's dependence on frequency.

    // The newest loss at its onset. Only these states depend on its source.
    onset_coupled_mw,
    onset_slow_mw,
    onset_fast_mw,
    onset_relief_mw,
    onset_jump_hz,   ///< From its time within the period, and from a rotor that led the others.
    onset_spike_hz,  ///< From the same causes, in the first period only.
    onset_mw,
    state_count
  };
  using Vector = Eigen::Matrix<double, state_count, 1>;
  using Matrix = Eigen::Matrix<double, state_count, state_count>;

  using Gain = std::pair<State, double>;
  /// The change of each listed state for one unit of some cause.
  using Effect = std::initializer_list<Gain>;

  const Vector& get_means() const { return mean_; }
  const Matrix& get_covariance() const { return covariance_; }
  double get_mean(State state) const { return mean_[state]; }
  Gaussian get_marginal(State state) const { return {mean_[state], covariance_(state, state)}; }
  double get_relative_variance(State state) const {
    return covariance_(state, state) / square(mean_[state]);
  }

  /// The distribution of a quotient, to first order.
  Gaussian compute_ratio(State numerator, State denominator) const;

  double compute_surplus_mw(const SwingDynamics& dynamics, double governor_mw) const;

  /// Makes `state` independent of all others.
  void reset_state(State state, Gaussian value);
  void scale_state(State state, double factor);
  void shift_means(const Vector& change) { mean_ += change; }
  void shift_state(State state, Gaussian change) {
    mean_[state] += change.mean;
    covariance_(state, state) += change.variance;
  }

  /// Adds `effect` times a new, independent variable.
  void add_effect(Effect effect, Gaussian cause) { add_independent_effect(effect, cause); }
  /// Adds `effect` times a state that it does not list.
  void add_effect(Effect effect, State cause);
  /// Adds `effect` times `scale` times the error of a quotient. The means do not change.
  void add_ratio_error(std::span<const Gain> effect, double scale, State numerator,
                       State denominator);
  /// Adds `error` times a new standard normal variable.
  void add_error(const Vector& error) { covariance_.noalias() += error * error.transpose(); }

  void advance_sample(const SwingDynamics& dynamics, double governor_mw);

  Innovation compute_innovation(Gaussian change_hz, Gaussian voltage_pu) const;

  /// Conditions on a sample. If the size of a step in its period was inferred from the same sample,
  /// `step_error` is the change of state for one standard deviation of that size.
  void apply_innovation(const Innovation& innovation, const Vector& step_error);

  /// Becomes the Gaussian with the moments of a mixture in which `other` has `other_share`.
  void merge_with(const SwingFilter& other, double other_share);

 private:
  /// `cross` is the covariance of `cause` with each state.
  void add_correlated_effect(std::span<const Gain> effect, Gaussian cause, const Vector& cross);
  void add_independent_effect(std::span<const Gain> effect, Gaussian cause);

  Vector mean_ = Vector::Zero();
  Matrix covariance_ = Matrix::Zero();
};

}  // namespace zomara
