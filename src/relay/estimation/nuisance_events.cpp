#include "relay/estimation/nuisance_events.hpp"

#include "relay/estimation/shed_step.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

void record_edge(const SampleContext& context, Gaussian spike_hz, double change_pu,
                 Hypothesis& hypothesis) {
  // 20 degrees for a sag of 0.5 pu.
  constexpr double spike_hz_per_pu = 20.0 / 360 / to_seconds(sample_period) / 0.5;
  spike_hz.variance += square(spike_hz_per_pu * change_pu);
  hypothesis.filter.shift_state(period_mean_hz, spike_hz);
  hypothesis.settling_hz += context.dynamics.step_law.get_settling_ratio() * spike_hz.get_sigma();
  hypothesis.edge_history |= 1;
  hypothesis.step_history |= 1;
}

}  // namespace

void apply_sag_edge(const SampleContext& context, const Innovation& whole, Hypothesis& hypothesis) {
  constexpr double min_spike_hz = 0.03;
  SwingFilter& filter = hypothesis.filter;
  if (!std::exchange(hypothesis.is_in_sag, true)) {
    filter.reset_state(prefault_level_pu, {});
    filter.add_effect({{prefault_level_pu, 1}}, level_pu);
    hypothesis.sag_spike_hz = 0;
  }
  const Innovation edge = compute_innovation(context, filter);
  // Shed load in the same period can cancel most of the edge.
  constexpr double min_score = 3;
  const double hidden_mw = hypothesis.can_have_shed(context.observation.time) &&
                                   std::abs(whole.get_scores()[1]) > min_score
                               ? hypothesis.get_missing_mw() / get_apparent_ratio(hypothesis)
                               : 0;
  const Eigen::Array2d variances =
      edge.mean.array().square() + whole.mean.array().square() +
      (hidden_mw * StepSignature::from_shed(context, hypothesis).get_direction()).array().square();
  if (context.dynamics.step_law.is_trusted) {
    // The fault multiplies the voltage, and so the dip as well.
    const double voltage_pu = context.observation.voltage_pu;
    const double factor = voltage_pu / (voltage_pu - edge.mean[1]);
    filter.scale_state(level_pu, factor);
    filter.scale_state(dip_pu, factor);
    filter.add_effect({{level_pu, filter.get_mean(level_pu)}, {dip_pu, filter.get_mean(dip_pu)}},
                      Gaussian{0, variances[1] / square(voltage_pu)});
  }
  // A sample is the mean of two periods.
  hypothesis.sag_spike_hz += 2 * edge.mean[0];
  record_edge(context, {0, square(min_spike_hz) + 3 * variances[0] + 16 * edge.covariance(0, 0)},
              context.dynamics.step_law.is_trusted ? edge.mean[1] : 0, hypothesis);
}

void apply_sag_end(const SampleContext& context, Hypothesis& hypothesis) {
  constexpr double min_spike_hz = 0.02;
  SwingFilter& filter = hypothesis.filter;
  // dip * prefault level / level, to first order.
  const double factor = filter.get_mean(prefault_level_pu) / filter.get_mean(level_pu);
  const double relative_dip = filter.get_mean(dip_pu) / filter.get_mean(level_pu);
  filter.scale_state(dip_pu, factor);
  filter.add_effect({{dip_pu, -relative_dip * factor}}, level_pu);
  filter.reset_state(level_pu, {});
  filter.add_effect({{level_pu, 1}, {dip_pu, relative_dip}}, prefault_level_pu);
  hypothesis.is_in_sag = false;
  record_edge(
      context,
      {-hypothesis.sag_spike_hz, square(min_spike_hz) + square(hypothesis.sag_spike_hz / 2)},
      (1 - 1 / factor) / 2, hypothesis);
}

void apply_switching(const SampleContext& context, double removed_mw, Hypothesis& hypothesis) {
  const StepSignature signature = removed_mw > 0 ? StepSignature::from_shed(context, hypothesis)
                                                 : StepSignature::from_loss(context, hypothesis);
  SwingFilter& filter = hypothesis.filter;
  filter.add_effect({{period_mean_hz, signature.spike_hz}, {dip_pu, -signature.rise_pu}},
                    Gaussian::from_sigma(removed_mw, removed_mw / 2));
  signature.add_errors(square(removed_mw), context.dynamics.step_law, hypothesis);
  // Dispatch follows a restored feeder at once, so added load moves no power unless it is a loss.
  // A step that is too small for a loss's hypothesis may be either.
  constexpr double dispatch_error_ratio = 0.15;
  const double apparent_mw = removed_mw * typical_apparent_ratio;
  const double surplus_mw = std::max(apparent_mw, 0.0);
  const bool may_be_loss = std::abs(removed_mw) < context.observation.min_loss_step_mw;
  const double error_mw =
      std::min((may_be_loss ? 2 : dispatch_error_ratio) * std::abs(removed_mw), 1.0);
  filter.shift_state(background_mw, Gaussian::from_sigma(surplus_mw, 0.4 * surplus_mw + error_mw));
  const double relief_ratio =
      StepLaw::shed_voltage_ratio * context.dynamics.compute_relief_ratio(0).mean;
  const double load_mw = relief_ratio * apparent_mw;
  filter.shift_state(relief_mw, Gaussian::from_sigma(-load_mw, load_mw));
  for (const SwingFilter::State state : {slow_rocof_mw, fast_rocof_mw}) {
    filter.shift_state(state, {0, square(apparent_mw) *
                                      context.point.get_response().any_location().slow_variance()});
  }
  hypothesis.swing_variance_mw2 +=
      square(surplus_mw) + 2 * surplus_mw * std::sqrt(hypothesis.swing_variance_mw2);
  // A manual shed opens several feeders in each step, and its steps go on through a loss.
  constexpr double manual_activity = 0.03;
  hypothesis.shed_activity =
      std::max(hypothesis.shed_activity, removed_mw > 0 ? manual_activity : 0);
  hypothesis.step_history |= 1;
}

void apply_level_correction(const SampleContext& context, Hypothesis& hypothesis) {
  // A wrong level shows as the same step at every sample: 1 - dip_decay times the error.
  const Innovation innovation = compute_innovation(context, hypothesis.filter);
  constexpr double max_sigma_pu = 0.05;
  const double noise_pu = 3 * std::sqrt(innovation.covariance(1, 1));
  const double sigma_pu = std::min(
      noise_pu + std::max(std::abs(innovation.mean[1]) - noise_pu, 0.0) / (1 - StepLaw::dip_decay),
      max_sigma_pu);
  hypothesis.filter.add_effect({{level_pu, 1}, {dip_pu, StepLaw::dip_decay}},
                               Gaussian::from_sigma(0, sigma_pu));
  const double coupled_mw = sigma_pu / StepSignature::from_shed(context, hypothesis).rise_pu;
  allow_unseen_shed(std::min(coupled_mw * get_apparent_ratio(hypothesis),
                             hypothesis.filter.get_mean(lost_mw) / 3),
                    hypothesis);
  hypothesis.step_history |= 1;
}

void apply_background_change(const SampleContext& context, Hypothesis& hypothesis) {
  constexpr double share_of_load = 0.003;
  constexpr double share_of_swing = 0.03;
  const double sigma_mw = share_of_load * context.dynamics.load_mw +
                          share_of_swing * std::sqrt(hypothesis.get_swing_variance_mw2());
  for (const SwingFilter::State state : {background_mw, slow_rocof_mw, fast_rocof_mw}) {
    hypothesis.filter.shift_state(state, Gaussian::from_sigma(0, sigma_mw));
  }
  allow_earlier_change(2 * context.observation.frequency_noise_hz, hypothesis.filter);
  allow_unseen_shed(
      std::min(sigma_mw, 3 * typical_apparent_ratio * context.compute_step_noise_mw()), hypothesis);
}

void apply_frequency_jump(const SampleContext& context, Hypothesis& hypothesis) {
  const Innovation innovation = compute_innovation(context, hypothesis.filter);
  allow_earlier_change(2 * std::abs(innovation.mean[0]) + context.observation.frequency_noise_hz,
                       hypothesis.filter);
}

}  // namespace zomara
