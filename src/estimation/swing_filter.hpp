#pragma once

#include <array>

#include <Eigen/Core>

#include "estimation/gaussian.hpp"
#include "estimation/operating_point.hpp"

namespace zomara {

/// The coefficients that all filters of one disturbance share.
struct SwingDynamics {
  explicit SwingDynamics(const OperatingPoint& point);

  struct Mode {
    double rad_per_s = 0;
    double cosine = 0;  ///< Of one sample period's rotation, times its decay.
    double sine = 0;
  };

  std::array<Mode, 2> modes;
  double mode_decay = 1;  ///< Over one sample period.
  /// Two modes stand for many, so this share of each step turns into unpredicted swing in a second.
  double swing_diffusion_ratio = 0;
  double load_mw = 0;
  double nominal_hz = 0;
  StepLaw step_law;
};

/// A step of power in the newest sample period. Its size in MW is
/// `coupled_mw * state[inverse_coupling] + mean_mw`, with an independent error of `sigma_mw`.
struct PowerStep {
  enum class Kind : std::uint8_t { loss, shed };

  Kind kind = Kind::loss;
  double coupled_mw = 0;
  double mean_mw = 0;
  double sigma_mw = 0;
  double spike_hz = 0;  ///< Its phase shift, as a mean frequency over the sample period.
  const wire::SwingResponse* swing = nullptr;
  double extra_swing_sigma = 0;
};

/// An extended Kalman filter for the frequency at one bus: the swing equation of the centre of
/// inertia, load relief, governors and two swing modes. docs/estimator.md gives the equations.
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
    lost_mw,
    shed_mw,
    dip_mw,         ///< The steps of power whose voltage dip has not yet recovered.
    background_mw,  ///< Surplus that is not part of the incident: load wander and switching.
    rocof_hz_per_mw_s,
    inverse_coupling,
    voltage_exponent,
    frequency_exponent,
    governor_scale,
    state_count
  };
  using Vector = Eigen::Matrix<double, state_count, 1>;
  using Matrix = Eigen::Matrix<double, state_count, state_count>;

  double get_mean(State state) const { return mean_[state]; }
  double get_covariance(State row, State column) const { return covariance_(row, column); }
  Gaussian get_marginal(State state) const { return {mean_[state], covariance_(state, state)}; }

  double compute_surplus_mw(const SwingDynamics& dynamics, double governor_mw) const;

  /// Makes `state` independent of all others.
  void reset_state(State state, Gaussian value);
  void shift_state(State state, Gaussian change);
  void scale_state(State state, double factor);

  void advance_sample(const SwingDynamics& dynamics, double governor_mw);

  /// Call it after `advance_sample`.
  void apply_step(const SwingDynamics& dynamics, const PowerStep& step);

  /// The next frequency sample without its noise.
  Gaussian predict_sample() const;

  /// Both return the log likelihood of the measurement.
  double update_with_sample(Gaussian sample_hz);
  double update_state(State state, Gaussian measurement);

  /// Returns `lost_mw` to an earlier, wider value, and moves `shed_mw` with it.
  void restore_total(Gaussian total_mw);

  /// Becomes the Gaussian with the moments of a mixture in which `other` has `other_share`.
  void merge_with(const SwingFilter& other, double other_share);

 private:
  void add_outer_product(const Vector& left, const Vector& right);
  double apply_update(const Vector& cross_covariance, Gaussian prediction, Gaussian measurement);

  Vector mean_ = Vector::Zero();
  Matrix covariance_ = Matrix::Zero();
};

}  // namespace zomara
