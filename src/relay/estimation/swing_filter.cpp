#include "relay/estimation/swing_filter.hpp"

#include "relay/estimation/observation.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

constexpr int dynamic_state_count = level_pu;

/// Load relief at a frequency exponent of 1.
double compute_damping_mw_per_hz(const SwingDynamics& dynamics, double removed_mw) {
  return std::max(dynamics.load_mw - removed_mw, 0.0) / dynamics.nominal_hz;
}

double compute_diffusion_ratio(const wire::SwingResponse& swing) {
  constexpr double share_of_amplitude = 0.35;
  constexpr double min_ratio = 0.05;
  const double mean = swing.slow_mean() + swing.fast_mean();
  const double variance = swing.slow_variance() + swing.fast_variance() + 2 * swing.covariance();
  return std::max(share_of_amplitude * std::sqrt(mean * mean + std::abs(variance)), min_ratio);
}

/// Advances the dynamic states by one period in which the surplus is `surplus_mw`.
template <typename States>
void integrate_period(const SwingDynamics& dynamics, double dip_decay, double surplus_mw,
                      States& states) {
  const auto rotate_mode = [](const SwingDynamics::Mode& mode, double& in_rocof,
                              double& in_frequency) {
    const double previous = in_frequency;
    in_frequency = mode.cosine * previous + mode.sine * in_rocof;
    in_rocof = mode.cosine * in_rocof - mode.sine * previous;
    return (previous + in_frequency) * (0.5 / mode.rad_per_s);
  };
  const double swing_mw_s =
      rotate_mode(dynamics.modes[0], states[slow_rocof_mw], states[slow_frequency_mw]) +
      rotate_mode(dynamics.modes[1], states[fast_rocof_mw], states[fast_frequency_mw]);
  const double change_hz = dynamics.rocof_hz_per_mw_s * sample_period_s * surplus_mw;
  states[previous_mean_hz] = states[period_mean_hz];
  states[period_mean_hz] =
      states[coi_hz] + 0.5 * change_hz + dynamics.rocof_hz_per_mw_s * swing_mw_s;
  states[coi_hz] += change_hz;
  states[relief_mw] *= dip_decay;
  states[dip_pu] *= dip_decay;
}

/// The frequency and the voltage that a sample of `states` shows.
template <typename States>
Eigen::Vector2d measure_states(const States& states) {
  return {(states[period_mean_hz] + states[previous_mean_hz]) / 2,
          states[level_pu] - states[dip_pu]};
}

}  // namespace

SwingDynamics::SwingDynamics(const OperatingPoint& point)
    : mode_decay(std::exp(-point.get_response().mode_decay_per_s() * sample_period_s)),
      swing_diffusion_ratio(compute_diffusion_ratio(point.get_response().any_location())),
      rocof_hz_per_mw_s(point.get_rocof_hz_per_mw_s()),
      load_mw(point.get_table().load_mw),
      nominal_hz(point.get_nominal_hz()),
      step_law(point.get_step_law()) {
  const auto make_mode = [&](double rad_per_s) {
    return Mode{rad_per_s, mode_decay * std::cos(rad_per_s * sample_period_s),
                mode_decay * std::sin(rad_per_s * sample_period_s)};
  };
  modes = {make_mode(point.get_response().slow_mode_rad_per_s()),
           make_mode(point.get_response().fast_mode_rad_per_s())};
}

Gaussian SwingDynamics::compute_relief_ratio(double shed_mw) const {
  constexpr Gaussian voltage_exponent = Gaussian::from_sigma(1.3, 0.53);
  const double ratio =
      std::max(load_mw - shed_mw, load_mw / 4) * StepLaw::mean_coupling * step_law.dip_pu_per_mw;
  return {ratio * voltage_exponent.mean, ratio * ratio * voltage_exponent.variance};
}

Gaussian SwingFilter::compute_ratio(State numerator, State denominator) const {
  const double ratio = mean_[numerator] / mean_[denominator];
  return {ratio,
          (covariance_(numerator, numerator) - 2 * ratio * covariance_(numerator, denominator) +
           ratio * ratio * covariance_(denominator, denominator)) /
              square(mean_[denominator])};
}

double SwingFilter::compute_surplus_mw(const SwingDynamics& dynamics, double governor_mw) const {
  return mean_[shed_mw] - mean_[lost_mw] + mean_[background_mw] +
         mean_[response_scale] * governor_mw + mean_[relief_mw] * (1 + StepLaw::dip_decay) / 2 -
         mean_[response_scale] * compute_damping_mw_per_hz(dynamics, mean_[shed_mw]) *
             mean_[coi_hz];
}

void SwingFilter::reset_state(State state, Gaussian value) {
  scale_state(state, 0);
  shift_state(state, value);
}

void SwingFilter::scale_state(State state, double factor) {
  mean_[state] *= factor;
  covariance_.row(state) *= factor;
  covariance_.col(state) *= factor;
}

void SwingFilter::add_independent_effect(std::span<const Gain> effect, Gaussian cause) {
  for (const auto& [column, column_gain] : effect) {
    mean_[column] += column_gain * cause.mean;
    for (const auto& [row, row_gain] : effect) {
      covariance_(row, column) += row_gain * column_gain * cause.variance;
    }
  }
}

void SwingFilter::add_effect(Effect effect, State cause) {
  add_correlated_effect(effect, get_marginal(cause), covariance_.col(cause));
}

void SwingFilter::add_ratio_error(std::span<const Gain> effect, double scale, State numerator,
                                  State denominator) {
  const Gaussian ratio = compute_ratio(numerator, denominator);
  add_correlated_effect(
      effect, {0, square(scale) * ratio.variance},
      scale / mean_[denominator] *
          (covariance_.col(numerator) - ratio.mean * covariance_.col(denominator)));
}

void SwingFilter::add_correlated_effect(std::span<const Gain> effect, Gaussian cause,
                                        const Vector& cross) {
  for (const auto& [state, gain] : effect) {
    covariance_.col(state) += gain * cross;
  }
  for (const auto& [state, gain] : effect) {
    covariance_.row(state) += gain * cross.transpose();
  }
  add_independent_effect(effect, cause);
}

[[gnu::flatten]] void SwingFilter::advance_sample(const SwingDynamics& shared_dynamics,
                                                  double governor_mw) {
  // Local copies cannot alias the covariance, which lets the compiler vectorize the loop over rows.
  const SwingDynamics dynamics = shared_dynamics;
  const double dip_decay = StepLaw::dip_decay;
  const double damping_mw_per_hz = compute_damping_mw_per_hz(dynamics, mean_[shed_mw]);
  const double frequency_gain = damping_mw_per_hz * mean_[response_scale];
  const double response_mw = governor_mw - damping_mw_per_hz * mean_[coi_hz];
  integrate_period(dynamics, dip_decay, compute_surplus_mw(dynamics, governor_mw), mean_);

  const auto apply_jacobian = [&](auto states) {
    const double surplus_mw = states[shed_mw] - states[lost_mw] + states[background_mw] +
                              response_mw * states[response_scale] +
                              (1 + dip_decay) / 2 * states[relief_mw] -
                              frequency_gain * states[coi_hz];
    integrate_period(dynamics, dip_decay, surplus_mw, states);
  };

  // The Jacobian F changes only the dynamic states. Applying it to each row gives P F^T. F P F^T
  // then needs it on the dynamic columns alone, and symmetry gives the other columns.
  for (int row = 0; row < state_count; ++row) {
    apply_jacobian(covariance_.row(row));
  }
  for (int column = 0; column < dynamic_state_count; ++column) {
    apply_jacobian(covariance_.col(column));
#pragma GCC unroll 16
    for (int row = dynamic_state_count; row < state_count; ++row) {
      covariance_(column, row) = covariance_(row, column);
    }
  }
}

Innovation SwingFilter::compute_innovation(Gaussian change_hz, Gaussian voltage_pu) const {
  const Eigen::Vector2d with_frequency =
      measure_states(covariance_.col(period_mean_hz) + covariance_.col(previous_mean_hz)) / 2;
  const double voltage_variance =
      measure_states(covariance_.col(level_pu) - covariance_.col(dip_pu))[1];
  return {Eigen::Vector2d(change_hz.mean, voltage_pu.mean) - measure_states(mean_),
          Eigen::Matrix2d{{with_frequency[0] + change_hz.variance, with_frequency[1]},
                          {with_frequency[1], voltage_variance + voltage_pu.variance}}};
}

[[gnu::flatten]] void SwingFilter::apply_innovation(const Innovation& innovation,
                                                    const Vector& step_error) {
  // The Cholesky factor of the covariance turns the sample into two independent unit measurements.
  const double frequency_scale = 1 / std::sqrt(innovation.covariance(0, 0));
  const double shared = innovation.covariance(0, 1) * frequency_scale;
  const double voltage_scale = 1 / std::sqrt(innovation.covariance(1, 1) - shared * shared);
  const Vector first =
      (covariance_.col(period_mean_hz) + covariance_.col(previous_mean_hz)) * (frequency_scale / 2);
  const Vector second =
      (covariance_.col(level_pu) - covariance_.col(dip_pu) - shared * first) * voltage_scale;
  const auto apply_gain = [&](const Eigen::Vector2d& residual) -> Vector {
    const double score = residual[0] * frequency_scale;
    return score * first + ((residual[1] - shared * score) * voltage_scale) * second;
  };
  const Vector error = step_error - apply_gain(measure_states(step_error));
  mean_ += apply_gain(innovation.mean);
  for (int column = 0; column < state_count; ++column) {
    covariance_.col(column) +=
        error[column] * error - first[column] * first - second[column] * second;
  }
}

void SwingFilter::merge_with(const SwingFilter& other, double other_share) {
  const Vector offset = other.mean_ - mean_;
  mean_ += other_share * offset;
  for (int column = 0; column < state_count; ++column) {
    covariance_.col(column) +=
        other_share * (other.covariance_.col(column) - covariance_.col(column) +
                       (1 - other_share) * (offset[column] * offset));
  }
}

}  // namespace zomara
