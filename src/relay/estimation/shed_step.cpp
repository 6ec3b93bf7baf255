#include "relay/estimation/shed_step.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

/// The change of state for each apparent MW that is shed. On average the breakers opened half a
/// period ago.
std::array<SwingFilter::Gain, 8> compute_apparent_effect(const SampleContext& context,
                                                         const SwingFilter& filter) {
  const SwingDynamics& dynamics = context.dynamics;
  const wire::SwingResponse& swing = context.point.get_response().shed();
  // The voltage rises, and the shed feeders no longer give relief.
  const double relief_ratio =
      StepLaw::shed_voltage_ratio * dynamics.compute_relief_ratio(filter.get_mean(shed_mw)).mean +
      filter.get_mean(relief_mw) / dynamics.load_mw;
  const double change_hz = dynamics.rocof_hz_per_mw_s * sample_period_s;
  return {
      {{shed_mw, 1},
       {relief_mw, -relief_ratio},
       {coi_hz, change_hz * (1 - relief_ratio) / 2},
       {period_mean_hz, change_hz / 6},
       {slow_rocof_mw, swing.slow_mean()},
       {fast_rocof_mw, swing.fast_mean()},
       {slow_frequency_mw, swing.slow_mean() * dynamics.modes[0].rad_per_s * sample_period_s / 2},
       {fast_frequency_mw, swing.fast_mean() * dynamics.modes[1].rad_per_s * sample_period_s / 2}}};
}

/// The part of a step that is certain enough to measure the apparent ratio by. A step that later
/// samples retract would leave its correlation behind, and many of those bias the losses.
double compute_certain_mw(const StepLaw& law, Gaussian coupled_mw) {
  constexpr double min_score = 2.5;
  return law.is_trusted
             ? std::max(coupled_mw.mean - square(min_score) * coupled_mw.variance / coupled_mw.mean,
                        0.0)
             : 0;
}

/// The feeders' locations, their opening times and the load's voltage exponent are unknown.
void add_response_errors(const SampleContext& context, double square_mw2, SwingFilter& filter) {
  constexpr double commitment_variance = 0.03 * 0.03;
  const SwingDynamics& dynamics = context.dynamics;
  const wire::SwingResponse& swing = context.point.get_response().shed();
  const double extra_variance = commitment_variance - swing.covariance();
  filter.add_effect({{slow_rocof_mw, 1}, {fast_rocof_mw, 1}},
                    Gaussian{0, square_mw2 * swing.covariance()});
  filter.shift_state(slow_rocof_mw, {0, square_mw2 * (swing.slow_variance() + extra_variance)});
  filter.shift_state(fast_rocof_mw, {0, square_mw2 * (swing.fast_variance() + extra_variance)});
  filter.shift_state(coi_hz,
                     {0, square_mw2 * square(dynamics.rocof_hz_per_mw_s * sample_period_s) / 12});
  // Twice one step's standard deviation, because the steps of a round share this error.
  filter.shift_state(relief_mw, {0, square_mw2 * dynamics.compute_relief_ratio(0).variance});
}

}  // namespace

StepSignature::StepSignature(const SampleContext& context, const SwingFilter& filter,
                             double voltage_ratio, double apparent_ratio) {
  const StepLaw& law = context.dynamics.step_law;
  // The step's age is uniform over the time since the previous sample.
  const double recovery =
      to_seconds(sample_period + context.observation.gap) / StepLaw::recovery_time_s;
  spike_hz = law.spike_hz_per_mw;
  ramp_hz = apparent_ratio * context.dynamics.rocof_hz_per_mw_s * sample_period_s / 6;
  rise_pu = voltage_ratio * law.dip_pu_per_mw * filter.get_mean(level_pu) / (1 + recovery / 2);
  spike_variance_hz2 = square(law.get_tolerance() * spike_hz) + square(ramp_hz);
  rise_variance_pu2 = square(rise_pu) * (square(law.get_tolerance()) + square(recovery) / 12);
}

StepSignature StepSignature::from_loss(const SampleContext& context, const Hypothesis& hypothesis) {
  return {context, hypothesis.filter, 1, get_apparent_ratio(hypothesis)};
}

StepSignature StepSignature::from_shed(const SampleContext& context, const Hypothesis& hypothesis) {
  return {context, hypothesis.filter, StepLaw::shed_voltage_ratio, get_apparent_ratio(hypothesis)};
}

Eigen::Matrix2d StepSignature::compute_covariance(double size_mw) const {
  return (square(size_mw) * Eigen::Vector2d(spike_variance_hz2 / 4, rise_variance_pu2))
      .asDiagonal();
}

Gaussian StepSignature::extract_size_mw(Innovation& innovation) const {
  const auto solve_size = [&] {
    const Eigen::Vector2d weights = innovation.covariance.inverse() * get_direction();
    const double variance = 1 / weights.dot(get_direction());
    return Gaussian{variance * weights.dot(innovation.mean), variance};
  };
  // The step's own errors grow with its size.
  innovation.covariance += compute_covariance(std::max(solve_size().mean, 0.0));
  const Gaussian size_mw = solve_size();
  innovation.mean -= size_mw.mean * get_direction();
  return size_mw;
}

void StepSignature::add_errors(double square_mw2, const StepLaw& law,
                               Hypothesis& hypothesis) const {
  hypothesis.filter.shift_state(period_mean_hz, {0, square_mw2 * spike_variance_hz2});
  hypothesis.filter.shift_state(dip_pu, {0, square_mw2 * rise_variance_pu2});
  hypothesis.settling_hz += law.get_settling_ratio() * spike_hz * std::sqrt(square_mw2);
}

double get_apparent_ratio(const Hypothesis& hypothesis) {
  const double coupled_mw = hypothesis.filter.get_mean(coupled_lost_mw);
  return coupled_mw > 0 ? std::clamp(hypothesis.filter.get_mean(lost_mw) / coupled_mw, 0.2, 20.0)
                        : typical_apparent_ratio;
}

SwingFilter::Vector apply_shed(const SampleContext& context, Gaussian coupled_mw,
                               Hypothesis& hypothesis) {
  SwingFilter& filter = hypothesis.filter;
  const StepSignature signature = StepSignature::from_shed(context, hypothesis);
  const double ratio = get_apparent_ratio(hypothesis);
  const auto apparent_effect = compute_apparent_effect(context, filter);
  SwingFilter::Vector effect = SwingFilter::Vector::Zero();
  for (const auto& [state, gain] : apparent_effect) {
    effect[state] = ratio * gain;
  }
  effect[coupled_shed_mw] = 1;
  effect[period_mean_hz] += signature.spike_hz;
  effect[dip_pu] = -signature.rise_pu;
  filter.shift_means(coupled_mw.mean * effect);

  // Losses and shed load share the apparent ratio, so its error cancels in their quotient.
  const double certain_mw = compute_certain_mw(context.dynamics.step_law, coupled_mw);
  if (certain_mw > 0 && filter.get_mean(coupled_lost_mw) > context.observation.min_loss_step_mw) {
    filter.add_ratio_error(apparent_effect, certain_mw, lost_mw, coupled_lost_mw);
  }
  const double ratio_variance =
      std::min(filter.compute_ratio(lost_mw, coupled_lost_mw).variance, square(ratio));
  filter.shift_state(shed_mw, {0, square(coupled_mw.mean - certain_mw) * ratio_variance +
                                      coupled_mw.variance * ratio_variance});
  const double square_mw2 = square(coupled_mw.mean) + coupled_mw.variance;
  signature.add_errors(square_mw2, context.dynamics.step_law, hypothesis);
  add_response_errors(context, square_mw2 * square(ratio), filter);
  return coupled_mw.get_sigma() * effect;
}

void apply_export_opening(const SampleContext& context, Gaussian coupled_mw,
                          Hypothesis& hypothesis) {
  const StepSignature signature = StepSignature::from_loss(context, hypothesis);
  hypothesis.filter.add_effect({{shed_mw, -get_apparent_ratio(hypothesis)},
                                {coupled_shed_mw, -1},
                                {dip_pu, signature.rise_pu},
                                {period_mean_hz, -signature.spike_hz}},
                               coupled_mw);
  signature.add_errors(square(coupled_mw.mean), context.dynamics.step_law, hypothesis);
}

void allow_unseen_shed(double sigma_mw, Hypothesis& hypothesis) {
  if (hypothesis.loss) {
    hypothesis.filter.add_effect(
        {{shed_mw, 1}, {coupled_shed_mw, 1 / get_apparent_ratio(hypothesis)}},
        Gaussian::from_sigma(0, sigma_mw));
  }
}

}  // namespace zomara
