#include "estimation/disturbance.hpp"

#include <bit>

namespace zomara {
namespace {

/// Between the largest load switching, 5 MW, and the smallest loss that must be shed, 10 MW.
constexpr double min_loss_mw = 6;
constexpr double confirmation_probability = 0.9999;
constexpr Duration incident_gap = 10s;
constexpr Duration settled_refresh_period = 200ms;

Hypothesis make_initial_hypothesis(const SystemOptions& options, const OperatingPoint& point,
                                   const Baseline& baseline, const Observation& first) {
  // Voltage is evidence if it resolves a single feeder, or measures this step to 3%.
  constexpr double max_step_noise_mw = 0.3;
  constexpr double max_relative_step_noise = 0.03;
  const StepLaw& law = point.get_step_law();
  const double step_mw = baseline.voltage.get_step_pu(first.voltage_pu) / law.dip_pu_per_mw;
  const double useful_noise_mw =
      std::clamp(max_relative_step_noise * step_mw, max_step_noise_mw, 10 * max_step_noise_mw);
  Hypothesis hypothesis = make_quiet_hypothesis(point, baseline, first.frequency_noise_hz);
  if (options.use_step_evidence && first.get_step_noise_mw(law) < useful_noise_mw) {
    hypothesis.voltage = baseline.voltage;
  }
  return hypothesis;
}

}  // namespace

Disturbance::Disturbance(const SystemOptions& options, OperatingPoint point,
                         const Baseline& baseline, const Observation& first)
    : point_(std::move(point)),
      dynamics_(point_),
      governors_(point_, baseline.frequency_hz - options.nominal_hz),
      bank_(make_initial_hypothesis(options, point_, baseline, first)),
      start_hz_(baseline.frequency_hz),
      normal_level_pu_(std::max(baseline.voltage.level_pu, baseline.voltage.prefault_level_pu)),
      recent_voltages_pu_{baseline.voltage.get_voltage_pu(), baseline.voltage.get_voltage_pu()},
      steady_minimum_hz_(options.steady_minimum_hz),
      start_time_(first.time),
      newest_{.time = first.time - sample_period} {
  estimate_.onset = estimate_.last_onset = first.time;
}

SampleContext Disturbance::advance_context(const Observation& observation) {
  const double coi_hz =
      start_hz_ + bank_.get_best_hypothesis().filter.get_mean(SwingFilter::coi_hz);
  governors_.advance_sample(coi_hz - dynamics_.nominal_hz);
  newest_ = observation;
  return {{observation, observation.frequency_hz - start_hz_, shed_.advance_sample()},
          point_,
          dynamics_,
          governors_};
}

std::optional<VoltageTrack> Disturbance::fit_smooth_voltage(const Observation& observation) const {
  VoltageTrack track;
  track.fit_level(recent_voltages_pu_[0], recent_voltages_pu_[1]);
  track.accept_voltage(recent_voltages_pu_[1]);
  const StepLaw& law = dynamics_.step_law;
  const double tolerance_pu = observation.get_step_resolution_mw(law) * law.dip_pu_per_mw;
  if (!(track.level_pu > 0 &&
        std::abs(track.get_step_pu(observation.voltage_pu)) <= tolerance_pu)) {
    return std::nullopt;
  }
  const bool is_in_sag =
      (normal_level_pu_ - track.level_pu) * (1 - StepLaw::dip_decay) > tolerance_pu;
  track.prefault_level_pu = is_in_sag ? normal_level_pu_ : 0;
  return track;
}

void Disturbance::process_sample(const Observation& observation) {
  while (observation.time - newest_.time >= 2 * sample_period) {
    bank_.skip_sample(advance_context({.time = newest_.time + sample_period}));
  }
  SampleContext context = advance_context(observation);
  context.smooth_voltage = fit_smooth_voltage(observation);
  recent_voltages_pu_ = {recent_voltages_pu_[1], observation.voltage_pu};
  has_failed_ = !bank_.process_sample(context);
  if (has_failed_) {
    return;
  }
  const bool is_refresh_due =
      observation.time.time_since_epoch() % settled_refresh_period < sample_period;
  is_estimate_current_ =
      is_estimate_current_ && !is_refresh_due && context.smooth_voltage && is_settled();
  update_onsets();
  if (!estimate_.is_loss_confirmed) {
    ramp_.add_sample(context.change_hz);
    update_confirmation();
  }
}

bool Disturbance::is_settled() const {
  return bank_.get_branch_history() == 0 && bank_.get_best_hypothesis().voltage.has_value();
}

void Disturbance::update_onsets() {
  // Until its third sample, a later loss cannot be told from a sag.
  const Hypothesis& best = bank_.get_best_hypothesis();
  if (best.loss_count == 0 ||
      (estimate_.is_loss_confirmed && newest_.time - best.last_onset < 2 * sample_period)) {
    return;
  }
  estimate_.onset = estimate_.is_loss_confirmed ? estimate_.onset : best.onset;
  estimate_.last_onset = best.loss_count == 1 ? estimate_.onset : best.last_onset;
  estimate_.loss_count = best.loss_count;
}

void Disturbance::update_confirmation() {
  const bool has_fallen = newest_.frequency_hz < start_hz_ - 4 * newest_.frequency_noise_hz;
  estimate_.is_loss_confirmed =
      has_fallen &&
      compute_loss_probability(!ramp_.has_sustained_ramp()) > confirmation_probability;
}

double Disturbance::compute_loss_probability(bool needs_step_signature) const {
  // Several switching steps are not a loss, unless together they take frequency out of its band.
  const bool counts_sum =
      estimate_.is_loss_confirmed ||
      start_hz_ + bank_.get_best_hypothesis().filter.get_mean(SwingFilter::coi_hz) <
          steady_minimum_hz_;
  double probability = 0;
  for (const Hypothesis& hypothesis : bank_.get_hypotheses()) {
    if (hypothesis.loss_count > 0 &&
        (!needs_step_signature || hypothesis.has_step_signature(newest_.time))) {
      const double limit_mw = min_loss_mw / (counts_sum ? 1 : hypothesis.largest_loss_share);
      probability +=
          hypothesis.weight *
          (1 -
           hypothesis.filter.get_marginal(SwingFilter::lost_mw).get_probability_below(limit_mw));
    }
  }
  return probability;
}

void Disturbance::set_confirmed_shed(GridTime as_of, double shed_mw, double unseen_mw) {
  if (shed_.add_confirmation({as_of, shed_mw, unseen_mw})) {
    is_estimate_current_ = false;
  }
}

const DeficitEstimate& Disturbance::get_estimate() {
  if (std::exchange(is_estimate_current_, true)) {
    return estimate_;
  }
  constexpr std::uint32_t last_ten_samples = 0x3ff;
  constexpr int max_branch_count = 6;
  estimate_.is_fit_consistent =
      std::popcount(bank_.get_branch_history() & last_ten_samples) <= max_branch_count;
  estimate_.loss_probability = compute_loss_probability(false);
  shed_.write_posteriors(bank_.get_hypotheses(), newest_.time, estimate_);

  const std::optional<UnitId> unit = bank_.get_best_hypothesis().last_unit;
  double unit_probability = 0;
  for (const Hypothesis& hypothesis : bank_.get_hypotheses()) {
    unit_probability += hypothesis.last_unit == unit ? hypothesis.weight : 0;
  }
  estimate_.unit = unit_probability > 0.5 ? unit : std::nullopt;
  return estimate_;
}

bool Disturbance::is_finished() const {
  constexpr Duration min_duration = 400ms;
  constexpr std::uint32_t min_duration_samples = (1U << min_duration / sample_period) - 1;
  constexpr std::uint32_t last_three_samples = 0b111;
  if (has_failed_) {
    return true;
  }
  const Duration age = newest_.time - estimate_.last_onset;
  if (age >= incident_gap) {
    return (bank_.get_branch_history() & last_three_samples) == 0 || age >= incident_gap + 1s;
  }
  if (estimate_.is_loss_confirmed || newest_.time - start_time_ < min_duration ||
      (bank_.get_branch_history() & min_duration_samples) != 0) {
    return false;
  }
  // A loss too small to shed for stays open, because a later loss is judged on their sum.
  return std::ranges::none_of(bank_.get_hypotheses(), [](const Hypothesis& hypothesis) {
    return hypothesis.loss_count > 0 && hypothesis.weight > 1e-3;
  });
}

Baseline Disturbance::compute_baseline() const {
  const VoltageTrack flat_voltage{.level_pu = newest_.voltage_pu};
  if (has_failed_) {
    return {newest_.frequency_hz, 0, flat_voltage};
  }
  const Hypothesis& best = bank_.get_best_hypothesis();
  const double surplus_mw =
      best.filter.compute_surplus_mw(dynamics_, best.get_governor_mw(governors_));
  return {start_hz_ + best.filter.predict_sample().mean,
          surplus_mw * best.filter.get_mean(SwingFilter::rocof_hz_per_mw_s),
          best.voltage.value_or(flat_voltage)};
}

}  // namespace zomara
