#include "estimation/measured_loss.hpp"

#include "estimation/priors.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

constexpr double shed_ratio = StepLaw::shed_voltage_ratio;
constexpr double max_score = 5;

Gaussian add_tolerance(const SampleContext& context, double step_mw) {
  return Gaussian::from_sigma(
      step_mw, context.observation.get_step_sigma_mw(context.dynamics.step_law, step_mw));
}

/// In coupled MW, the voltage step is loss - shed_ratio * shed and the phase step is loss - shed,
/// so their difference measures the shed load.
Gaussian measure_hidden_shed(const SampleContext& context, const Hypothesis& parent,
                             double step_mw) {
  // Both the tolerance and the ramp vary with the onset's position within the period.
  constexpr double timing_error_ratio = 1.5;
  const double hz_per_mw = context.dynamics.step_law.spike_hz_per_mw;
  const Gaussian spike_hz = measure_spike_hz(context, parent);
  // The first period's ramp adds to the phase step: RoCoF * period / 6 on average.
  const double ramp_mw = std::max(step_mw, 0.0) / StepLaw::mean_coupling *
                         to_seconds(sample_period) / 6 * parent.filter.get_mean(rocof_hz_per_mw_s) /
                         hz_per_mw;
  const double phase_step_mw = -spike_hz.mean / hz_per_mw - ramp_mw;
  const double error_mw =
      std::hypot(spike_hz.get_sigma() / hz_per_mw,
                 timing_error_ratio * add_tolerance(context, step_mw).get_sigma(),
                 timing_error_ratio * ramp_mw);
  return Gaussian::from_sigma((step_mw - phase_step_mw) / (1 - shed_ratio),
                              error_mw / (1 - shed_ratio));
}

bool is_possible_loss(const SampleContext& context, Gaussian step_mw) {
  return step_mw.mean > context.observation.get_min_loss_step_mw(context.dynamics.step_law) &&
         step_mw.mean > 2 * step_mw.get_sigma() &&
         step_mw.mean < context.dynamics.load_mw * StepLaw::max_coupling;
}

}  // namespace

Gaussian compute_hidden_shed_prior(const SampleContext& context, const Hypothesis& parent) {
  // A round opens over about three periods, and a finished cut may still gain a feeder.
  constexpr double share_of_missing = 0.35;
  constexpr double share_of_total = 0.01;
  if (!parent.can_have_shed(context.observation.time)) {
    return {};
  }
  const double sigma_mw = share_of_missing * parent.get_missing_mw() +
                          share_of_total * parent.filter.get_mean(lost_mw) +
                          context.expected_shed_mw.get_sigma();
  const double coupling = 1 / parent.filter.get_mean(inverse_coupling);
  return Gaussian::from_sigma(coupling * context.expected_shed_mw.mean, coupling * sigma_mw);
}

bool add_measured_losses(const SampleContext& context, const Hypothesis& parent, OnsetTiming timing,
                         std::vector<Hypothesis>& children) {
  const double step_mw = measure_step_mw(context, *parent.voltage);
  const Gaussian measured_mw = measure_hidden_shed(context, parent, step_mw);
  const Gaussian prior_mw = compute_hidden_shed_prior(context, parent);
  const double variance = prior_mw.variance + measured_mw.variance;
  const double offset_mw = measured_mw.mean - prior_mw.mean;
  const double gain = prior_mw.variance / variance;
  const Gaussian shed_step_mw{std::max(prior_mw.mean + gain * offset_mw, 0.0),
                              gain * measured_mw.variance};
  Gaussian loss_step_mw = add_tolerance(context, step_mw + shed_ratio * shed_step_mw.mean);
  loss_step_mw.variance += shed_ratio * shed_ratio * shed_step_mw.variance;
  if (std::abs(offset_mw) > max_score * std::sqrt(variance) ||
      measured_mw.mean < -max_score * measured_mw.get_sigma() ||
      !is_possible_loss(context, loss_step_mw)) {
    return false;
  }
  Hypothesis base = parent;
  base.log_weight += log_prior::loss_with_step - 0.5 * gain * offset_mw * offset_mw / variance;
  if (shed_step_mw.variance > 0) {
    apply_measured_shed(context, shed_step_mw, base);
  }
  add_loss_hypotheses(context, base, {loss_step_mw, timing}, children);
  return true;
}

}  // namespace zomara
