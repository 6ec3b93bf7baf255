#include "estimation/swing_filter.hpp"

namespace zomara {
namespace {

constexpr double period_s = to_seconds(sample_period);

/// Load relief in MW for each MW of `dip_mw`, at a voltage exponent of 1.
double compute_relief_ratio(const SwingDynamics& dynamics, double shed_mw) {
  return std::max(dynamics.load_mw - shed_mw, 0.0) * StepLaw::mean_coupling *
         dynamics.step_law.dip_pu_per_mw;
}

/// Load relief at a frequency exponent of 1.
double compute_damping_mw_per_hz(const SwingDynamics& dynamics, double shed_mw) {
  return std::max(dynamics.load_mw - shed_mw, 0.0) / dynamics.nominal_hz;
}

double compute_diffusion_ratio(const wire::SwingResponse& swing) {
  constexpr double share_of_amplitude = 0.35;
  constexpr double min_ratio = 0.05;
  const double mean = swing.slow_mean() + swing.fast_mean();
  const double variance = swing.slow_variance() + swing.fast_variance() + 2 * swing.covariance();
  return std::max(share_of_amplitude * std::sqrt(mean * mean + std::abs(variance)), min_ratio);
}

using enum SwingFilter::State;

constexpr std::array dynamic_states = {
    coi_hz,        period_mean_hz,    previous_mean_hz,  slow_rocof_mw,
    fast_rocof_mw, slow_frequency_mw, fast_frequency_mw, dip_mw};
constexpr std::array constant_states = {
    lost_mw,          shed_mw,          background_mw,      rocof_hz_per_mw_s,
    inverse_coupling, voltage_exponent, frequency_exponent, governor_scale};
static_assert(dynamic_states.size() + constant_states.size() == state_count);

/// Returns the modes' mean contribution to frequency over the period, divided by the RoCoF per MW.
template <typename States>
double rotate_modes(const std::array<SwingDynamics::Mode, 2>& modes, States& states) {
  const auto rotate_mode = [](const SwingDynamics::Mode& mode, double& in_rocof,
                              double& in_frequency) {
    const double previous = in_frequency;
    in_frequency = mode.cosine * previous + mode.sine * in_rocof;
    in_rocof = mode.cosine * in_rocof - mode.sine * previous;
    return (previous + in_frequency) * (0.5 / mode.rad_per_s);
  };
  return rotate_mode(modes[0], states[slow_rocof_mw], states[slow_frequency_mw]) +
         rotate_mode(modes[1], states[fast_rocof_mw], states[fast_frequency_mw]);
}

template <typename States>
void integrate_frequency(States& states, double change_hz, double swing_hz) {
  states[previous_mean_hz] = states[period_mean_hz];
  states[period_mean_hz] = states[coi_hz] + 0.5 * change_hz + swing_hz;
  states[coi_hz] += change_hz;
  states[dip_mw] *= StepLaw::dip_decay;
}

}  // namespace

SwingDynamics::SwingDynamics(const OperatingPoint& point)
    : mode_decay(std::exp(-point.get_response().mode_decay_per_s() * period_s)),
      swing_diffusion_ratio(compute_diffusion_ratio(point.get_response().any_location())),
      load_mw(point.get_table().load_mw),
      nominal_hz(point.get_nominal_hz()),
      step_law(point.get_step_law()) {
  const auto make_mode = [&](double rad_per_s) {
    return Mode{rad_per_s, mode_decay * std::cos(rad_per_s * period_s),
                mode_decay * std::sin(rad_per_s * period_s)};
  };
  modes = {make_mode(point.get_response().slow_mode_rad_per_s()),
           make_mode(point.get_response().fast_mode_rad_per_s())};
}

double SwingFilter::compute_surplus_mw(const SwingDynamics& dynamics, double governor_mw) const {
  const double mean_dip_mw = mean_[dip_mw] * (1 + StepLaw::dip_decay) / 2;
  return mean_[shed_mw] - mean_[lost_mw] + mean_[background_mw] +
         mean_[governor_scale] * governor_mw +
         mean_[voltage_exponent] * compute_relief_ratio(dynamics, mean_[shed_mw]) * mean_dip_mw -
         mean_[frequency_exponent] * compute_damping_mw_per_hz(dynamics, mean_[shed_mw]) *
             mean_[coi_hz];
}

void SwingFilter::reset_state(State state, Gaussian value) {
  scale_state(state, 0);
  shift_state(state, value);
}

void SwingFilter::shift_state(State state, Gaussian change) {
  mean_[state] += change.mean;
  covariance_(state, state) += change.variance;
}

void SwingFilter::scale_state(State state, double factor) {
  mean_[state] *= factor;
  covariance_.row(state) *= factor;
  covariance_.col(state) *= factor;
}

[[gnu::flatten]] void SwingFilter::advance_sample(const SwingDynamics& dynamics,
                                                  double governor_mw) {
  const Vector start = mean_;
  const auto modes = dynamics.modes;
  const double rocof = start[rocof_hz_per_mw_s];
  const double surplus_mw = compute_surplus_mw(dynamics, governor_mw);
  const double relief =
      compute_relief_ratio(dynamics, start[shed_mw]) * (1 + StepLaw::dip_decay) / 2;
  const double damping = compute_damping_mw_per_hz(dynamics, start[shed_mw]);

  const double swing_mw_s = rotate_modes(modes, mean_);
  integrate_frequency(mean_, rocof * surplus_mw * period_s, rocof * swing_mw_s);

  const auto apply_jacobian = [&](auto states) {
    const double surplus = states[shed_mw] - states[lost_mw] + states[background_mw] +
                           governor_mw * states[governor_scale] +
                           (relief * start[voltage_exponent]) * states[dip_mw] +
                           (relief * start[dip_mw]) * states[voltage_exponent] -
                           (damping * start[frequency_exponent]) * states[coi_hz] -
                           (damping * start[coi_hz]) * states[frequency_exponent];
    const double change_hz =
        (period_s * rocof) * surplus + (period_s * surplus_mw) * states[rocof_hz_per_mw_s];
    const double swing_hz =
        rocof * rotate_modes(modes, states) + swing_mw_s * states[rocof_hz_per_mw_s];
    integrate_frequency(states, change_hz, swing_hz);
  };

  // The Jacobian F changes only the dynamic states. Applying it to each row gives P F^T. F P F^T
  // then needs it on the dynamic columns alone, and symmetry gives the other columns.
  for (int row = 0; row < state_count; ++row) {
    apply_jacobian(covariance_.row(row));
  }
#pragma GCC unroll 8
  for (const State state : dynamic_states) {
    apply_jacobian(covariance_.col(state));
#pragma GCC unroll 8
    for (const State constant_state : constant_states) {
      covariance_(state, constant_state) = covariance_(constant_state, state);
    }
  }
}

void SwingFilter::apply_step(const SwingDynamics& dynamics, const PowerStep& step) {
  const bool is_loss = step.kind == PowerStep::Kind::loss;
  const double sign = is_loss ? -1 : 1;
  const double size_mw = step.coupled_mw * mean_[inverse_coupling] + step.mean_mw;
  const double rocof = mean_[rocof_hz_per_mw_s];
  const wire::SwingResponse& swing = *step.swing;

  // `effect` is the change of state for each MW, and `rate` its derivative by the step's age.
  Vector effect = Vector::Zero();
  effect[is_loss ? lost_mw : shed_mw] = 1;
  effect[dip_mw] = is_loss ? 1 : -StepLaw::shed_voltage_ratio;
  effect[slow_rocof_mw] = sign * swing.slow_mean();
  effect[fast_rocof_mw] = sign * swing.fast_mean();
  Vector rate = Vector::Zero();
  rate[coi_hz] = rocof * (sign + effect[dip_mw] * mean_[voltage_exponent] *
                                     compute_relief_ratio(dynamics, mean_[shed_mw]));
  rate[slow_frequency_mw] = effect[slow_rocof_mw] * dynamics.modes[0].rad_per_s;
  rate[fast_frequency_mw] = effect[fast_rocof_mw] * dynamics.modes[1].rad_per_s;
  rate[dip_mw] = -effect[dip_mw] / StepLaw::recovery_time_s;
  const double bus_rocof = rate[coi_hz] + rocof * (effect[slow_rocof_mw] + effect[fast_rocof_mw]);
  // The age is uniform over one period, and adds bus_rocof * age^2 / (2 period) to the period mean.
  effect += rate * (period_s / 2);
  effect[period_mean_hz] = bus_rocof * period_s / 6;
  rate[period_mean_hz] = bus_rocof / 2;

  const double size_variance =
      step.coupled_mw * step.coupled_mw * covariance_(inverse_coupling, inverse_coupling) +
      step.sigma_mw * step.sigma_mw;
  const Vector cross = step.coupled_mw * covariance_.col(inverse_coupling);
  mean_ += size_mw * effect;
  mean_[period_mean_hz] += step.spike_hz;
  add_outer_product(cross + size_variance * effect, effect);
  add_outer_product(effect, cross);

  // For a given voltage dip, an older step was larger, because it has recovered for longer.
  Vector timing = size_mw * rate;
  timing[period_mean_hz] += step.spike_hz / StepLaw::recovery_time_s;
  add_outer_product(timing * (period_s * period_s / 12), timing);
  // What age^2 has beyond its best linear fit.
  shift_state(period_mean_hz,
              {0, bus_rocof * bus_rocof * size_mw * size_mw * period_s * period_s / 720});

  const double extra_variance = step.extra_swing_sigma * step.extra_swing_sigma / 2;
  std::array<Vector, 2> modes = {Vector::Zero(), Vector::Zero()};
  for (int index = 0; index < 2; ++index) {
    modes[index][slow_rocof_mw + index] = size_mw;
    modes[index][slow_frequency_mw + index] =
        size_mw * dynamics.modes[index].rad_per_s * period_s / 2;
  }
  add_outer_product(
      (swing.slow_variance() + extra_variance) * modes[0] + swing.covariance() * modes[1],
      modes[0]);
  add_outer_product(
      (swing.fast_variance() + extra_variance) * modes[1] + swing.covariance() * modes[0],
      modes[1]);
}

Gaussian SwingFilter::predict_sample() const {
  return {mean_.segment<2>(period_mean_hz).mean(),
          covariance_.block<2, 2>(period_mean_hz, period_mean_hz).mean()};
}

double SwingFilter::update_with_sample(Gaussian sample_hz) {
  return apply_update(0.5 * (covariance_.col(period_mean_hz) + covariance_.col(previous_mean_hz)),
                      predict_sample(), sample_hz);
}

double SwingFilter::update_state(State state, Gaussian measurement) {
  return apply_update(covariance_.col(state), get_marginal(state), measurement);
}

void SwingFilter::restore_total(Gaussian total_mw) {
  const Vector both = Vector::Unit(lost_mw) + Vector::Unit(shed_mw);
  mean_ += (total_mw.mean - mean_[lost_mw]) * both;
  add_outer_product((total_mw.variance - covariance_(lost_mw, lost_mw)) * both, both);
}

void SwingFilter::merge_with(const SwingFilter& other, double other_share) {
  const Vector offset = other.mean_ - mean_;
  mean_ += other_share * offset;
  covariance_ += other_share * (other.covariance_ - covariance_);
  add_outer_product(other_share * (1 - other_share) * offset, offset);
}

void SwingFilter::add_outer_product(const Vector& left, const Vector& right) {
  for (int column = 0; column < state_count; ++column) {
    if (right[column] != 0) {
      covariance_.col(column) += right[column] * left;
    }
  }
}

double SwingFilter::apply_update(const Vector& cross_covariance, Gaussian prediction,
                                 Gaussian measurement) {
  prediction.variance += measurement.variance;
  const Vector gain = cross_covariance * (1 / prediction.variance);
  mean_ += gain * (measurement.mean - prediction.mean);
  add_outer_product(-gain, cross_covariance);
  return prediction.get_log_density(measurement.mean);
}

}  // namespace zomara
