#include "relay/estimation/loss_step.hpp"

#include "relay/estimation/shed_step.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

// These priors span every source. `estimate_sources` divides them out again, so they affect the
// filter's linearization and not the bounds.
constexpr double size_relative_sigma = 0.35;
constexpr double apparent_relative_sigma = 0.55;
constexpr Gaussian inertia_growth = Gaussian::from_sigma(1.12, 0.15);
constexpr double extra_swing_variance = 0.1 * 0.1;
constexpr double rotor_lead_s = 0.02;
constexpr double max_inertia_share = 0.25;

/// Less inertia makes every apparent MW larger.
void remove_inertia(SwingFilter& filter) {
  SwingFilter::Vector error = SwingFilter::Vector::Zero();
  for (const SwingFilter::State state :
       {lost_mw, shed_mw, background_mw, relief_mw, response_scale}) {
    error[state] = filter.get_mean(state) * inertia_growth.get_sigma();
    filter.scale_state(state, inertia_growth.mean);
  }
  filter.add_error(error);
}

void set_size_prior(const LossStep& step, bool is_tied, Hypothesis& hypothesis) {
  SwingFilter& filter = hypothesis.filter;
  const double coupled_mw = step.coupled_mw.mean;
  const double ratio = is_tied ? get_apparent_ratio(hypothesis) : typical_apparent_ratio;
  filter.reset_state(onset_coupled_mw, {coupled_mw, square(size_relative_sigma * coupled_mw) +
                                                        step.coupled_mw.variance});
  if (!is_tied) {
    filter.reset_state(onset_mw,
                       Gaussian::from_sigma(0, apparent_relative_sigma * ratio * coupled_mw));
  } else {
    // onset_mw = lost_mw * onset_coupled_mw / coupled_lost_mw, with the second-order term as noise.
    constexpr double min_relative_variance = 0.02 * 0.02;

    filter.reset_state(onset_mw, {0, filter.compute_ratio(lost_mw, coupled_lost_mw).variance *
                                             step.coupled_mw.variance +
                                         min_relative_variance * square(ratio * coupled_mw)});
    filter.add_ratio_error(SwingFilter::Effect{{onset_mw, 1}}, coupled_mw, lost_mw,
                           coupled_lost_mw);
  }
  filter.add_effect({{onset_mw, ratio}}, onset_coupled_mw);
}

void set_shape_prior(const SampleContext& context, const Loss& loss, SwingFilter& filter) {
  const Gaussian size_mw = filter.get_marginal(onset_mw);
  const double square_mw2 = square(size_mw.mean) + 2 * size_mw.variance;
  const double swing_mw = max_inertia_share * loss.earlier_swing_mw;
  const wire::SwingResponse& swing = context.point.get_response().any_location();
  const double extra_mw2 = square_mw2 * (extra_swing_variance - swing.covariance()) +
                           square(Loss::swing_change_ratio * swing_mw);
  filter.reset_state(onset_slow_mw, {0, square_mw2 * swing.slow_variance() + extra_mw2});
  filter.reset_state(onset_fast_mw, {0, square_mw2 * swing.fast_variance() + extra_mw2});
  filter.add_effect({{onset_slow_mw, 1}, {onset_fast_mw, 1}},
                    Gaussian{0, square_mw2 * swing.covariance()});
  filter.reset_state(onset_relief_mw, {0, square_mw2 * loss.relief_ratio.variance});
  const double rocof2 = square(context.dynamics.rocof_hz_per_mw_s);
  const Eigen::Matrix2d jump = loss.compute_jump_covariance(
      std::sqrt(rocof2 * square_mw2),
      context.dynamics.step_law.spike_hz_per_mw * filter.get_mean(onset_coupled_mw),
      rocof2 * (square_mw2 * square(rotor_lead_s) + square(Loss::swing_jump_s * swing_mw)));
  filter.reset_state(onset_jump_hz, {0, jump(0, 0)});
  filter.reset_state(onset_spike_hz, {0, jump(1, 1)});
  filter.add_effect({{onset_slow_mw, swing.slow_mean()},
                     {onset_fast_mw, swing.fast_mean()},
                     {onset_relief_mw, loss.relief_ratio.mean}},
                    onset_mw);
}

/// On average the loss happened half a period ago.
void apply_onset_states(const SwingDynamics& dynamics, SwingFilter& filter) {
  const double change_hz = dynamics.rocof_hz_per_mw_s * sample_period_s;
  filter.add_effect({{lost_mw, 1}, {coi_hz, -change_hz / 2}, {period_mean_hz, -change_hz / 6}},
                    onset_mw);
  filter.add_effect({{relief_mw, 1}, {coi_hz, change_hz / 2}, {period_mean_hz, change_hz / 6}},
                    onset_relief_mw);
  filter.add_effect({{slow_rocof_mw, -1},
                     {slow_frequency_mw, -dynamics.modes[0].rad_per_s * sample_period_s / 2},
                     {period_mean_hz, -change_hz / 6}},
                    onset_slow_mw);
  filter.add_effect({{fast_rocof_mw, -1},
                     {fast_frequency_mw, -dynamics.modes[1].rad_per_s * sample_period_s / 2},
                     {period_mean_hz, -change_hz / 6}},
                    onset_fast_mw);
  filter.add_effect({{coi_hz, 1}, {period_mean_hz, 0.5}}, onset_jump_hz);
  filter.add_effect({{period_mean_hz, 1}}, onset_spike_hz);
}

void apply_voltage_and_phase(const SampleContext& context, const LossStep& step,
                             Hypothesis& hypothesis) {
  StepSignature signature = StepSignature::from_loss(context, hypothesis);
  SwingFilter& filter = hypothesis.filter;
  if (!step.has_step) {
    // The filter has taken the dip for a change of level. The spike may be in either period.
    filter.add_effect(
        {{coupled_lost_mw, 1}, {dip_pu, signature.rise_pu}, {level_pu, signature.rise_pu / 2}},
        onset_coupled_mw);
    filter.shift_state(level_pu,
                       Gaussian::from_sigma(0, signature.rise_pu * step.coupled_mw.mean / 2));
    allow_earlier_change(
        context.observation.frequency_noise_hz + signature.spike_hz * step.coupled_mw.mean / 3,
        filter);
    return;
  }
  filter.add_effect(
      {{coupled_lost_mw, 1}, {dip_pu, signature.rise_pu}, {period_mean_hz, -signature.spike_hz}},
      onset_coupled_mw);
  // The onset states carry the errors of timing, so `onset_coupled_mw` is the size that the dip
  // shows.
  const double tolerance2 = square(context.dynamics.step_law.get_tolerance());
  const double timing_variance =
      signature.rise_variance_pu2 / square(signature.rise_pu) - tolerance2;
  filter.shift_state(coupled_lost_mw, {0, timing_variance * square(step.coupled_mw.mean)});
  signature.spike_variance_hz2 = tolerance2 * square(signature.spike_hz);
  signature.rise_variance_pu2 = tolerance2 * square(signature.rise_pu);
  signature.add_errors(square(step.coupled_mw.mean), context.dynamics.step_law, hypothesis);
}

Loss describe_loss(const SampleContext& context, const LossStep& step, const Hypothesis& parent) {
  constexpr double max_tied_relative_variance = 0.2 * 0.2;
  // On a real grid, damper windings also offset the ramp as if it had begun earlier.
  constexpr double late_onset_sigma_s = 0.12;
  const Observation& observation = context.observation;
  const SwingFilter& filter = parent.filter;
  Loss loss{.count = parent.get_loss_count() + 1,
            .first_onset = parent.loss ? parent.loss->first_onset : observation.time,
            .previous_onset =
                parent.loss ? parent.get_last_onset(context.point.get_table()) : observation.time,
            .onset = observation.time,
            .extra_age_sigma_s = step.has_step && context.dynamics.step_law.is_trusted
                                     ? 0.7 * to_seconds(observation.gap)
                                     : late_onset_sigma_s,
            .has_step = step.has_step,
            .is_tied = parent.loss && context.dynamics.step_law.is_trusted &&
                       filter.get_mean(lost_mw) > filter.get_mean(coupled_lost_mw) / 2 &&
                       filter.get_relative_variance(coupled_lost_mw) < max_tied_relative_variance,
            .follows_imbalance = parent.has_imbalance(context.dynamics),
            .start_change_hz = filter.get_mean(coi_hz),
            .start_rocof_hz_per_s =
                context.dynamics.rocof_hz_per_mw_s *
                filter.compute_surplus_mw(context.dynamics, context.governors.get_response_mw()),
            .earlier_swing_mw = std::sqrt(parent.get_swing_variance_mw2()),
            .relief_ratio = context.dynamics.compute_relief_ratio(filter.get_mean(shed_mw))};
  for (std::size_t unit = 0; unit < context.point.get_table().output_mw.size(); ++unit) {
    loss.governor_mw[unit] = static_cast<float>(context.governors.get_unit_response_mw(unit));
  }
  return loss;
}

}  // namespace

void apply_loss(const SampleContext& context, const LossStep& step, const SourceList& earlier,
                Hypothesis& hypothesis) {
  const auto loss = std::make_shared<Loss>(describe_loss(context, step, hypothesis));
  hypothesis.swing_variance_mw2 = hypothesis.get_swing_variance_mw2();
  hypothesis.loss_swing_share = 1;
  hypothesis.event_free_count = hypothesis.step_free_count = 0;
  SwingFilter& filter = hypothesis.filter;
  remove_inertia(filter);
  set_size_prior(step, loss->is_tied, hypothesis);
  set_shape_prior(context, *loss, filter);
  loss->prior = OnsetFactor::from_filter(filter);
  loss->earlier = earlier;
  apply_voltage_and_phase(context, step, hypothesis);
  apply_onset_states(context.dynamics, filter);
  hypothesis.loss = loss;
  if (!step.has_step) {
    // Relays at more strongly coupled buses may already have acted.
    constexpr double unseen_share = 0.2;
    allow_unseen_shed(unseen_share * filter.get_mean(onset_mw), hypothesis);
  }
}

}  // namespace zomara
