#include "relay/estimation/loss_confirmation.hpp"

namespace zomara {
namespace {

/// Frequency may have been rising, as after a manual shed.
bool has_fallen(const SampleContext& context, const Loss& loss) {
  constexpr double min_score = 4;
  constexpr double max_trend_s = 0.5;
  const Observation& observation = context.observation;
  const Duration age = observation.time - loss.onset;
  if (age > 1s && observation.frequency_hz > context.dynamics.nominal_hz) {
    return false;  // A late fall toward nominal is caused by the governors.
  }
  const double trend_hz =
      loss.start_change_hz + loss.start_rocof_hz_per_s * std::min(to_seconds(age), max_trend_s);
  return context.change_hz < std::max(trend_hz, 0.0) - min_score * observation.frequency_noise_hz;
}

}  // namespace

bool has_loss_pattern(const SampleContext& context, const Hypothesis& best, bool has_ramp) {
  return best.loss && has_fallen(context, *best.loss) &&
         best.filter.get_mean(SwingFilter::lost_mw) > context.point.get_table().get_min_loss_mw() &&
         (has_ramp || best.has_step_signature(context.observation, context.dynamics.step_law));
}

bool is_loss_certain(const SampleContext& context, const Hypothesis& best,
                     const Posterior& posterior, bool counts_sum) {
  constexpr double certain_probability = 0.9999;
  constexpr double corroborated_probability = 0.95;
  constexpr double ramp_probability = 0.999;
  constexpr Duration ramp_time = 400ms;
  const double min_loss_mw = context.point.get_table().get_min_loss_mw();
  const double probability = posterior.compute_loss_probability(min_loss_mw, counts_sum);
  // Load wander limits how well the ramp sizes a small loss. The step bounds it from below.
  const bool is_step_large =
      context.observation.time - best.loss->onset >= ramp_time &&
      context.is_step_above(best.filter.get_marginal(SwingFilter::onset_coupled_mw), min_loss_mw);
  return probability > certain_probability ||
         (is_step_large && probability > corroborated_probability &&
          posterior.compute_loss_probability(min_loss_mw / 4, true) > ramp_probability);
}

}  // namespace zomara
