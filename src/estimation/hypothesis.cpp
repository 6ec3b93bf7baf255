#include "estimation/hypothesis.hpp"

#include "estimation/priors.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

constexpr double period_s = to_seconds(sample_period);
constexpr double max_score = 4.5;
constexpr double score_gain = 0.2;
constexpr double max_mean_score = max_score / 3;

/// Load wanders by about 0.05% in all, with a time constant of 2 s.
constexpr double wander_ratio = 0.0006;

/// Until this age the two modes follow the true swing closely.
constexpr double swing_coherence_s = 0.6;

/// Without a measure of the step, a voltage that moves still warns that the phase moves.
double compute_noise_hz(const SampleContext& context, const Hypothesis& hypothesis) {
  const double phase_noise_hz = context.roughness_mw * context.dynamics.step_law.spike_hz_per_mw;
  return context.observation.frequency_noise_hz + (hypothesis.voltage ? 0 : phase_noise_hz);
}

double compute_score(const SampleContext& context, const Hypothesis& hypothesis,
                     Gaussian prediction) {
  const double noise_hz = compute_noise_hz(context, hypothesis);
  return (context.change_hz - prediction.mean) /
         std::sqrt(prediction.variance + noise_hz * noise_hz);
}

double compute_step_resolution_mw(const SampleContext& context) {
  return context.observation.get_step_resolution_mw(context.dynamics.step_law);
}

/// The step that the end of the present sag would give by itself; 0 outside a sag.
double compute_sag_end_step_mw(const SampleContext& context, const VoltageTrack& voltage) {
  if (!voltage.is_in_sag()) {
    return 0;
  }
  VoltageTrack cleared = voltage;
  cleared.end_sag();
  return measure_step_mw(context, voltage) - measure_step_mw(context, cleared);
}

bool is_shed_plausible(const SampleContext& context, const Hypothesis& hypothesis, double step_mw) {
  constexpr double max_shed_ratio = 1.5;
  constexpr double large_feeder_mw = 4;
  const SwingFilter& filter = hypothesis.filter;
  const double total_shed_mw = filter.get_mean(shed_mw) - step_mw / StepLaw::shed_voltage_ratio *
                                                              filter.get_mean(inverse_coupling);
  const double sag_end_mw = compute_sag_end_step_mw(context, *hypothesis.voltage);
  return hypothesis.can_have_shed(context.observation.time) &&
         total_shed_mw < max_shed_ratio * filter.get_mean(lost_mw) + large_feeder_mw &&
         std::abs(step_mw - sag_end_mw) > compute_step_resolution_mw(context);
}

struct RoutineStep {
  Gaussian relief_mw;  ///< Coupled MW of load removed; negative for load added.
  double log_prior = 0;
};

RoutineStep classify_step(const SampleContext& context, const Hypothesis& hypothesis,
                          double step_mw) {
  if (std::abs(step_mw) <= compute_step_resolution_mw(context)) {
    return {};
  }
  const double ratio = step_mw > 0 ? 1 : StepLaw::shed_voltage_ratio;
  const Gaussian relief_mw = Gaussian::from_sigma(
      -step_mw / ratio,
      context.observation.get_step_sigma_mw(context.dynamics.step_law, step_mw) / ratio);

  // Breakers do not give the same step twice. A wrong voltage level does.
  if (context.smooth_voltage) {
    return {relief_mw, log_prior::coincidental_step};
  }
  if (step_mw > 0 || hypothesis.loss_count == 0) {
    return {relief_mw, log_prior::switching};
  }
  return {relief_mw, is_shed_plausible(context, hypothesis, step_mw)
                         ? log_prior::shed_after_loss
                         : log_prior::coincidental_step};
}

/// The phase shift of `power_mw` at an unknown coupling, as a mean frequency over one period.
double compute_spike_sigma_hz(const SampleContext& context, Gaussian power_mw) {
  return context.dynamics.step_law.spike_hz_per_mw *
         std::sqrt(power_mw.mean * power_mw.mean + 4 * power_mw.variance);
}

Gaussian predict_unmeasured_shed_mw(const SampleContext& context, const Hypothesis& hypothesis) {
  Gaussian shed = context.expected_shed_mw;
  if (hypothesis.can_have_shed(context.observation.time)) {
    const double step_mw = context.rise_mw / (StepLaw::shed_voltage_ratio * StepLaw::mean_coupling);
    const double sigma_mw =
        std::clamp(step_mw - 2 * shed.mean, 0.0, hypothesis.get_missing_mw() / 2);
    shed.variance += sigma_mw * sigma_mw;
  }
  // Once the fleet has had time to confirm a ramp, bolder relays may add to the cut in any period.
  constexpr Duration first_round_delay = 260ms;
  constexpr double share_of_missing = 0.05;
  constexpr double min_total_mw = 40;  // A smaller loss is still being sized at that age.
  if (hypothesis.filter.get_mean(lost_mw) > min_total_mw &&
      context.observation.time - hypothesis.last_onset >= first_round_delay) {
    const double sigma_mw = share_of_missing * hypothesis.get_missing_mw();
    shed.variance += sigma_mw * sigma_mw;
  }
  return shed;
}

/// Steps in a gap show together in the next voltage, but their spikes and their times are lost.
void allow_steps_in_gap(Duration gap, Hypothesis& hypothesis) {
  constexpr Gaussian spike_hz = Gaussian::from_sigma(0, 0.3);
  SwingFilter& filter = hypothesis.filter;
  filter.shift_state(period_mean_hz, spike_hz);
  filter.shift_state(previous_mean_hz, spike_hz);
  const double rocof_hz_per_s = hypothesis.get_missing_mw() * filter.get_mean(rocof_hz_per_mw_s);
  filter.shift_state(coi_hz, Gaussian::from_sigma(0, rocof_hz_per_s * to_seconds(gap) / 2));
}

void count_recovery_sample(const SampleContext& context, double step_mw, double dip_pu,
                           Hypothesis& hypothesis) {
  const double resolution_mw = compute_step_resolution_mw(context);
  const double recovery_mw =
      dip_pu * (1 - StepLaw::dip_decay) / context.dynamics.step_law.dip_pu_per_mw;
  if (std::abs(step_mw) <= resolution_mw && recovery_mw > 4 * resolution_mw) {
    ++hypothesis.recovery_sample_count;
  }
}

}  // namespace

Hypothesis make_quiet_hypothesis(const OperatingPoint& point, const Baseline& baseline,
                                 double frequency_noise_hz) {
  // The errors of the onset detector's filter, for each Hz of noise.
  constexpr double frequency_error_ratio = 0.4;
  constexpr double rocof_error_per_s = 1.2;
  constexpr double min_inertia_sigma = 0.015;
  const double rocof = point.get_rocof_hz_per_mw_s();
  const double wander_mw = wander_ratio * point.get_table().load_mw;
  const double inertia_sigma =
      std::max(point.get_table().inertia_relative_sigma, min_inertia_sigma);

  Hypothesis hypothesis;
  hypothesis.commitment_sigma = point.compute_commitment_sigma(0);
  SwingFilter& filter = hypothesis.filter;
  const auto add_prior = [&](SwingFilter::State state, double mean, double sigma) {
    filter.shift_state(state, Gaussian::from_sigma(mean, sigma));
  };
  // A sample lags the true frequency by one period.
  add_prior(coi_hz, baseline.rocof_hz_per_s * period_s, frequency_error_ratio * frequency_noise_hz);
  add_prior(period_mean_hz, baseline.rocof_hz_per_s * period_s / 2, frequency_noise_hz);
  add_prior(background_mw, baseline.rocof_hz_per_s / rocof,
            std::hypot(wander_mw, rocof_error_per_s * frequency_noise_hz / rocof));
  const double swing_mw = baseline.swing_hz * point.get_response().fast_mode_rad_per_s() / rocof;
  for (const SwingFilter::State state : {background_mw, slow_rocof_mw, fast_rocof_mw}) {
    add_prior(state, 0, swing_mw);
  }
  add_prior(coi_hz, 0, 1.5 * baseline.swing_hz);
  add_prior(period_mean_hz, 0, 1.5 * baseline.swing_hz);
  add_prior(rocof_hz_per_mw_s, rocof, rocof * inertia_sigma);
  add_prior(inverse_coupling, 1.8, 0.6);
  add_prior(voltage_exponent, 1.15, 0.42);
  add_prior(frequency_exponent, 1, 0.25);
  add_prior(governor_scale, 1, 0.15);
  return hypothesis;
}

void predict_period(const SampleContext& context, Hypothesis& hypothesis) {
  if (!hypothesis.voltage) {
    hypothesis.voltage = context.smooth_voltage;
  }
  SwingFilter& filter = hypothesis.filter;
  filter.advance_sample(context.dynamics, hypothesis.get_governor_mw(context.governors));
  const double wander_mw = wander_ratio * context.dynamics.load_mw;
  filter.shift_state(background_mw, {0, wander_mw * wander_mw * period_s});

  hypothesis.swing_variance_mw2 *= context.dynamics.mode_decay * context.dynamics.mode_decay;
  const double age_s = to_seconds(context.observation.time - hypothesis.onset);
  const double diffusion =
      context.dynamics.swing_diffusion_ratio * std::min(age_s / swing_coherence_s, 1.0);
  const Gaussian swing_noise{0, hypothesis.swing_variance_mw2 * diffusion * diffusion * period_s};
  filter.shift_state(slow_rocof_mw, swing_noise);
  filter.shift_state(fast_rocof_mw, swing_noise);

  std::shift_right(hypothesis.recent_shed_mw.begin(), hypothesis.recent_shed_mw.end(), 1);
  hypothesis.recent_shed_mw[0] = 0;
  if (context.observation.gap > 0s) {
    allow_steps_in_gap(context.observation.gap, hypothesis);
  }
}

double measure_step_mw(const SampleContext& context, const VoltageTrack& voltage) {
  // On average a step has recovered for half of the time since the previous sample.
  const double age_s = to_seconds(sample_period + context.observation.gap) / 2;
  return voltage.get_step_pu(context.observation.voltage_pu) *
         (1 + age_s / StepLaw::recovery_time_s) / context.dynamics.step_law.dip_pu_per_mw;
}

Gaussian measure_spike_hz(const SampleContext& context, const Hypothesis& hypothesis) {
  const Gaussian prediction = hypothesis.filter.predict_sample();
  const double noise_hz = context.observation.frequency_noise_hz;
  return {2 * (context.change_hz - prediction.mean),
          4 * (prediction.variance + noise_hz * noise_hz)};
}

bool RoutineFit::is_frequency_low() const {
  return score < -max_score || mean_score < -max_mean_score;
}

bool RoutineFit::is_frequency_plausible() const {
  return std::abs(score) <= max_score && std::abs(mean_score) <= max_mean_score;
}

RoutineFit assess_routine_fit(const SampleContext& context, const Hypothesis& hypothesis) {
  RoutineFit fit;
  Gaussian spike_hz;
  if (hypothesis.voltage) {
    const double hz_per_mw = context.dynamics.step_law.spike_hz_per_mw;
    const double step_mw = measure_step_mw(context, *hypothesis.voltage);
    const RoutineStep step = classify_step(context, hypothesis, step_mw);
    spike_hz = {hz_per_mw * step.relief_mw.mean, hz_per_mw * hz_per_mw * step.relief_mw.variance};
    const double sag_end_mw = compute_sag_end_step_mw(context, *hypothesis.voltage);
    const bool may_end_sag =
        sag_end_mw < -compute_step_resolution_mw(context) && step_mw < sag_end_mw / 2;
    fit.is_voltage_plausible = step.log_prior > log_prior::switching && !may_end_sag;

  } else {
    spike_hz = Gaussian::from_sigma(
        0, compute_spike_sigma_hz(context, predict_unmeasured_shed_mw(context, hypothesis)));
  }
  const Gaussian prediction = hypothesis.filter.predict_sample();
  fit.score = compute_score(
      context, hypothesis,
      {prediction.mean + spike_hz.mean / 2, prediction.variance + spike_hz.variance / 4});
  fit.mean_score = std::lerp(hypothesis.mean_score, fit.score, score_gain);
  return fit;
}

void apply_routine_step(const SampleContext& context, Hypothesis& hypothesis) {
  if (!hypothesis.voltage) {
    apply_unmeasured_shed(context, predict_unmeasured_shed_mw(context, hypothesis), hypothesis);
    return;
  }
  const double step_mw = measure_step_mw(context, *hypothesis.voltage);
  const auto [relief_mw, log_prior] = classify_step(context, hypothesis, step_mw);
  hypothesis.log_weight += log_prior;

  count_recovery_sample(context, step_mw, hypothesis.voltage->dip_pu, hypothesis);
  if (relief_mw.variance == 0) {
    return;
  }
  if (hypothesis.loss_count > 0 && relief_mw.mean > 0) {
    apply_measured_shed(context, relief_mw, hypothesis);
    return;
  }
  // Dispatch follows a restored feeder at once, so added load that is not a loss moves no power.
  const double removed_mw =
      std::max(relief_mw.mean, 0.0) * hypothesis.filter.get_mean(inverse_coupling);
  const double hz_per_mw = context.dynamics.step_law.spike_hz_per_mw;
  const double sigma_mw = 0.4 * removed_mw + std::min(2 * std::abs(relief_mw.mean), 1.0);
  hypothesis.filter.shift_state(background_mw, Gaussian::from_sigma(removed_mw, sigma_mw));
  hypothesis.filter.shift_state(
      dip_mw, Gaussian::from_sigma(step_mw / StepLaw::mean_coupling, step_mw / 2));
  hypothesis.filter.shift_state(
      period_mean_hz, {hz_per_mw * relief_mw.mean, hz_per_mw * hz_per_mw * relief_mw.variance});
  hypothesis.swing_variance_mw2 += 4 * removed_mw * removed_mw;
}

void apply_measured_shed(const SampleContext& context, Gaussian coupled_mw,
                         Hypothesis& hypothesis) {
  const double hz_per_mw = context.dynamics.step_law.spike_hz_per_mw;
  hypothesis.filter.apply_step(
      context.dynamics,
      {.kind = PowerStep::Kind::shed,
       .coupled_mw = coupled_mw.mean,
       .sigma_mw = coupled_mw.get_sigma() * hypothesis.filter.get_mean(inverse_coupling),
       .spike_hz = hz_per_mw * coupled_mw.mean,
       .swing = &context.point.get_response().shed(),
       .extra_swing_sigma = hypothesis.commitment_sigma});
  allow_phase_shift(hz_per_mw * coupled_mw.get_sigma(), hypothesis);
  // Load dated too late would make a confirmation of it inflate the total.
  hypothesis.recent_shed_mw[0] =
      context.observation.gap > 0s ? 0 : static_cast<float>(coupled_mw.mean);
}

void apply_unmeasured_shed(const SampleContext& context, Gaussian shed_mw, Hypothesis& hypothesis) {
  if (shed_mw.variance == 0) {
    return;
  }
  hypothesis.filter.apply_step(context.dynamics,
                               {.kind = PowerStep::Kind::shed,
                                .mean_mw = shed_mw.mean,
                                .sigma_mw = shed_mw.get_sigma(),
                                .swing = &context.point.get_response().shed(),
                                .extra_swing_sigma = hypothesis.commitment_sigma});
  allow_phase_shift(compute_spike_sigma_hz(context, shed_mw), hypothesis);
  // Until then the swing of the loss still tells its size.
  constexpr Duration sizing_time = 1500ms;
  hypothesis.has_unmeasured_shed = context.observation.time - hypothesis.last_onset >= sizing_time;
}

void allow_phase_shift(double sigma_hz, Hypothesis& hypothesis) {
  hypothesis.filter.shift_state(period_mean_hz, Gaussian::from_sigma(0, sigma_hz));
}

void allow_earlier_change(double sigma_hz, Hypothesis& hypothesis) {
  hypothesis.filter.shift_state(coi_hz, Gaussian::from_sigma(0, sigma_hz));
  allow_phase_shift(2 * sigma_hz, hypothesis);
  // Samples overlap by one period. An error fixed in this state would alternate through all later
  // periods, and read as a steep ramp.
  hypothesis.filter.shift_state(previous_mean_hz, Gaussian::from_sigma(0, 2 * sigma_hz));
}

void update_with_frequency(const SampleContext& context, Hypothesis& hypothesis) {
  const double score = compute_score(context, hypothesis, hypothesis.filter.predict_sample());
  hypothesis.mean_score = std::lerp(hypothesis.mean_score, score, score_gain);
  const Gaussian total_mw = hypothesis.filter.get_marginal(lost_mw);
  hypothesis.log_weight += hypothesis.filter.update_with_sample(
      Gaussian::from_sigma(context.change_hz, compute_noise_hz(context, hypothesis)));
  if (hypothesis.has_unmeasured_shed) {
    // Frequency now shows only the difference. Expected load that never opens must not raise the
    // total, because that would raise the cut and the expected load again.
    hypothesis.filter.restore_total(total_mw);
  }
  if (hypothesis.voltage) {
    hypothesis.voltage->accept_voltage(context.observation.voltage_pu);
  } else if (!context.smooth_voltage) {
    hypothesis.log_weight += log_prior::ignored_voltage;
  }
}

}  // namespace zomara
