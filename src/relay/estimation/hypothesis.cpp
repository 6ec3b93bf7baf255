#include "relay/estimation/hypothesis.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

/// Load wanders by about 0.05% in all, with a time constant of 2 s.
constexpr double wander_ratio = 0.0006;

/// Until this age the two modes follow the true swing closely.
constexpr double swing_coherence_s = 0.6;

/// The generators' flux, and with it the phase, settles with a time constant of about 30 ms.
constexpr double settling_decay = 0.5;

/// Of the smallest loss that is confirmed.
constexpr double negligible_loss_share = 0.25;

/// A step that no ramp has followed was switching, such as a restored feeder. Its coupled MW must
/// not count toward a later loss.
void retire_refuted_losses(const SampleContext& context, Hypothesis& hypothesis) {
  constexpr Duration ramp_time = 300ms;
  constexpr double min_apparent_ratio = 0.5;
  SwingFilter& filter = hypothesis.filter;
  const double min_loss_mw = context.point.get_table().get_min_loss_mw();
  const double limit_mw = std::clamp(min_apparent_ratio * filter.get_mean(coupled_lost_mw),
                                     negligible_loss_share * min_loss_mw, min_loss_mw / 2);
  if (!hypothesis.loss || context.observation.time - hypothesis.loss->onset < ramp_time ||
      filter.get_mean(lost_mw) > limit_mw) {
    return;
  }
  filter.add_effect({{background_mw, -1}}, lost_mw);
  filter.add_effect({{background_mw, 1}}, shed_mw);
  for (const SwingFilter::State state : {lost_mw, shed_mw, coupled_lost_mw, coupled_shed_mw}) {
    filter.reset_state(state, {});
  }
  hypothesis.loss.reset();
}

/// Steps in a gap show together in the next voltage, but their spikes and their times are lost.
void allow_steps_in_gap(const SampleContext& context, Hypothesis& hypothesis) {
  constexpr Gaussian spike_hz = Gaussian::from_sigma(0, 0.3);
  SwingFilter& filter = hypothesis.filter;
  filter.shift_state(period_mean_hz, spike_hz);
  filter.shift_state(previous_mean_hz, spike_hz);
  const double rocof_hz_per_s = hypothesis.get_missing_mw() * context.dynamics.rocof_hz_per_mw_s;
  filter.shift_state(
      coi_hz, Gaussian::from_sigma(0, rocof_hz_per_s * to_seconds(context.observation.gap) / 2));
}

void add_process_noise(const SampleContext& context, Hypothesis& hypothesis) {
  // The governors' time constants are uncertain, so one scale does not fit their whole response.
  constexpr double governor_error_ratio = 0.1;
  // Secondary control removes a surplus, such as that of a manual shed.
  constexpr double surplus_error_ratio = 0.2;
  SwingFilter& filter = hypothesis.filter;
  const double wander_mw2 =
      square(wander_ratio * context.dynamics.load_mw) +
      square(governor_error_ratio * context.governors.get_response_mw()) +
      square(surplus_error_ratio * std::max(filter.get_mean(background_mw), 0.0));
  filter.shift_state(background_mw, {0, wander_mw2 * sample_period_s});
  filter.add_effect({{level_pu, 1}, {prefault_level_pu, 1}},
                    Gaussian{0, context.observation.get_level_wander_pu2()});
  filter.shift_state(period_mean_hz, Gaussian::from_sigma(0, hypothesis.settling_hz));

  const double age_s = hypothesis.loss
                           ? to_seconds(context.observation.time - hypothesis.loss->first_onset)
                           : swing_coherence_s;
  const double diffusion =
      context.dynamics.swing_diffusion_ratio * std::min(age_s / swing_coherence_s, 1.0);
  const Gaussian swing_noise{
      0, hypothesis.get_swing_variance_mw2() * square(diffusion) * sample_period_s};
  filter.shift_state(slow_rocof_mw, swing_noise);
  filter.shift_state(fast_rocof_mw, swing_noise);
}

}  // namespace

double SampleContext::compute_step_noise_mw() const {
  const StepLaw& law = dynamics.step_law;
  const double phase_noise_mw = 2 * observation.frequency_noise_hz / law.spike_hz_per_mw;
  return law.is_trusted ? std::min(observation.get_step_noise_mw(law), phase_noise_mw)
                        : dynamics.load_mw;
}

bool SampleContext::is_step_above(Gaussian coupled_mw, double limit_mw) const {
  return dynamics.step_law.is_trusted &&
         coupled_mw.mean - 3 * coupled_mw.get_sigma() > StepLaw::max_coupling * limit_mw;
}

bool Hypothesis::is_recovery_visible(const Observation& observation, const StepLaw& law,
                                     int sample_count) const {
  constexpr double min_score = 3;
  return filter.get_mean(onset_coupled_mw) * (1 - StepLaw::dip_decay) * sample_count >
         min_score * observation.get_step_noise_mw(law);
}

bool Hypothesis::has_step_signature(const Observation& observation, const StepLaw& law) const {
  // A real line fault has edges in consecutive samples, and its recovery resembles a dip's.
  if ((edge_history & (edge_history >> 1U) & (edge_history >> 2U)) != 0) {
    return false;
  }
  // If noise hides the voltage's recovery, two more samples of the ramp replace it.
  const int required_count = is_recovery_visible(observation, law, event_free_count) ? 2 : 4;
  return law.is_trusted && loss && loss->has_step && event_free_count >= required_count &&
         3 * event_free_count * sample_period >= 2 * (observation.time - loss->onset);
}

bool Hypothesis::has_imbalance(const SwingDynamics& dynamics) const {
  constexpr double min_imbalance_share = 0.003;
  const double imbalance_mw =
      std::abs(filter.get_mean(background_mw)) + std::sqrt(swing_variance_mw2) / 4;
  return !loss &&
         (event_history != step_history || imbalance_mw > min_imbalance_share * dynamics.load_mw);
}

GridTime Hypothesis::get_last_onset(const TableSummary& table) const {
  const Gaussian size_mw = filter.get_marginal(onset_mw);
  return size_mw.mean >
                 std::max(negligible_loss_share * table.get_min_loss_mw(), 2 * size_mw.get_sigma())
             ? loss->onset
             : loss->previous_onset;
}

ShedShare Hypothesis::compute_shed_share() const {
  constexpr double precise_sigma = 0.015;
  constexpr double max_linear_sigma = 0.1;
  constexpr double max_score = 2.5;
  // The steps measure the coupled quotient, and the remaining RoCoF measures the apparent one.
  const Gaussian coupled = filter.compute_ratio(coupled_shed_mw, coupled_lost_mw);
  const Gaussian apparent = filter.compute_ratio(shed_mw, lost_mw);
  const double unverified_variance = square(unverified_shed_mw / filter.get_mean(coupled_lost_mw));
  // A loss that went unnoticed hides twice its size of shed load from the voltage.
  const bool is_contradicted =
      apparent.mean >
      coupled.mean + max_score * std::sqrt(std::max(apparent.variance + coupled.variance,
                                                    square(precise_sigma)));
  if (!is_contradicted &&
      coupled.variance < std::max(apparent.variance / 2, square(precise_sigma)) &&
      filter.get_relative_variance(coupled_lost_mw) < square(max_linear_sigma)) {
    return {{coupled.mean, std::max(coupled.variance, unverified_variance)}};
  }
  const Gaussian total_mw = filter.get_marginal(lost_mw);
  return {{apparent.mean, std::max(apparent.variance, unverified_variance)},
          total_mw,
          (filter.get_covariance()(shed_mw, lost_mw) / total_mw.variance - apparent.mean) /
              total_mw.mean};
}

Hypothesis make_quiet_hypothesis(const SwingDynamics& dynamics, const Baseline& baseline,
                                 double frequency_noise_hz) {
  // The errors of the onset detector's filter, for each Hz of noise.
  constexpr double frequency_error_ratio = 0.4;
  constexpr double rocof_error_per_s = 1.2;
  constexpr double typical_swing_amplitude = 0.15;  // Relative to the step that caused it.
  const double rocof = dynamics.rocof_hz_per_mw_s;

  Hypothesis hypothesis;
  SwingFilter& filter = hypothesis.filter;
  const auto add_prior = [&](SwingFilter::State state, double mean, double sigma) {
    filter.shift_state(state, Gaussian::from_sigma(mean, sigma));
  };
  // A sample lags the true frequency by one period.
  add_prior(coi_hz, baseline.rocof_hz_per_s * sample_period_s,
            frequency_error_ratio * frequency_noise_hz);
  add_prior(period_mean_hz, baseline.rocof_hz_per_s * sample_period_s / 2, frequency_noise_hz);
  add_prior(background_mw, baseline.rocof_hz_per_s / rocof, wander_ratio * dynamics.load_mw);
  add_prior(background_mw, 0, rocof_error_per_s * frequency_noise_hz / rocof);
  const double swing_mw = baseline.swing_hz * dynamics.modes[1].rad_per_s / rocof;
  for (const SwingFilter::State state : {background_mw, slow_rocof_mw, fast_rocof_mw}) {
    add_prior(state, 0, swing_mw);
  }
  hypothesis.swing_variance_mw2 = square(swing_mw / typical_swing_amplitude);
  add_prior(coi_hz, 0, 1.5 * baseline.swing_hz);
  add_prior(period_mean_hz, 0, 1.5 * baseline.swing_hz);
  add_prior(response_scale, 1, 0.2);

  const VoltageTrack& voltage = baseline.voltage;
  filter.add_effect({{level_pu, 1}, {dip_pu, 1}}, Gaussian{0, voltage.covariance_pu2});
  filter.shift_state(level_pu,
                     {voltage.level_pu.mean, voltage.level_pu.variance - voltage.covariance_pu2});
  filter.shift_state(dip_pu,
                     {voltage.dip_pu.mean, voltage.dip_pu.variance - voltage.covariance_pu2});
  return hypothesis;
}

void predict_period(const SampleContext& context, Hypothesis& hypothesis) {
  retire_refuted_losses(context, hypothesis);
  hypothesis.filter.advance_sample(context.dynamics, context.governors.get_response_mw());
  add_process_noise(context, hypothesis);
  hypothesis.swing_variance_mw2 *= square(context.dynamics.mode_decay);
  hypothesis.loss_swing_share *= square(context.dynamics.mode_decay);
  hypothesis.settling_hz *= hypothesis.settling_hz > 1e-6 ? settling_decay : 0;
  hypothesis.event_history <<= 1;
  hypothesis.step_history <<= 1;
  hypothesis.edge_history <<= 1;
  hypothesis.shed_history <<= 1;
  if (context.observation.gap > 0s) {
    allow_steps_in_gap(context, hypothesis);
  }
}

Innovation compute_innovation(const SampleContext& context, const SwingFilter& filter) {
  constexpr double ignored_noise_pu = 1e3;
  const Observation& observation = context.observation;
  const bool is_trusted = context.dynamics.step_law.is_trusted;
  return filter.compute_innovation(
      Gaussian::from_sigma(context.change_hz, observation.frequency_noise_hz),
      Gaussian::from_sigma(observation.voltage_pu,
                           is_trusted ? observation.voltage_noise_pu : ignored_noise_pu));
}

void allow_earlier_change(double sigma_hz, SwingFilter& filter) {
  filter.shift_state(coi_hz, Gaussian::from_sigma(0, sigma_hz));
  filter.shift_state(period_mean_hz, Gaussian::from_sigma(0, 2 * sigma_hz));
  // Samples overlap by one period. An error fixed in this state would alternate through all later
  // periods, and read as a steep ramp.
  filter.shift_state(previous_mean_hz, Gaussian::from_sigma(0, 2 * sigma_hz));
}

}  // namespace zomara
