#include "estimation/disturbance.hpp"

#include <bit>

namespace zomara {
namespace {

/// Between the largest load switching, 5 MW, and the smallest loss that must be shed, 10 MW.
constexpr double min_loss_mw = 6;
constexpr double confirmation_probability = 0.9999;
constexpr Duration incident_gap = 10s;
constexpr std::size_t max_history_size = 32;

/// The added error of every estimate while the trace departs from the model.
constexpr double misfit_relative_sigma = 0.12;
constexpr Duration settled_refresh_period = 200ms;

Hypothesis make_initial_hypothesis(const OperatingPoint& point, const Baseline& baseline,
                                   const Observation& first, const VoltageMonitor& voltage) {
  Hypothesis hypothesis = make_quiet_hypothesis(point, baseline, first.frequency_noise_hz);
  if (voltage.measures_steps()) {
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
      voltage_(options, baseline.voltage, first),
      bank_(make_initial_hypothesis(point_, baseline, first, voltage_)),
      initial_baseline_(baseline),
      steady_minimum_hz_(options.steady_minimum_hz),
      lagging_hz_(baseline.frequency_hz),
      start_time_(first.time),
      newest_{.time = first.time - sample_period} {
  estimate_.onset = estimate_.last_onset = first.time;
}

double Disturbance::get_coi_hz() const {
  return initial_baseline_.frequency_hz +
         bank_.get_best_hypothesis().filter.get_mean(SwingFilter::coi_hz);
}

void Disturbance::process_sample(const Observation& observation) {
  while (observation.time - newest_.time >= 2 * sample_period) {
    newest_ = {.time = newest_.time + sample_period};
    bank_.skip_sample(advance_context({newest_, 0, shed_.advance_sample()}));
  }
  newest_ = observation;
  const bool measured_steps = voltage_.measures_steps();
  const SampleEvidence evidence = collect_evidence(observation);
  if (measured_steps && !voltage_.measures_steps()) {
    stop_measuring_steps();
  }
  update_bank(evidence);
  if (has_failed_) {
    return;
  }
  if (history_.size() < max_history_size) {
    history_.push_back(evidence);
  }
  const bool is_refresh_due =
      observation.time.time_since_epoch() % settled_refresh_period < sample_period;
  is_estimate_current_ =
      is_estimate_current_ && !is_refresh_due && evidence.smooth_voltage && bank_.is_settled();
  update_onsets();
  if (!estimate_.is_loss_confirmed) {
    update_confirmation();
    count_unexplained_fall();
  }
}

SampleEvidence Disturbance::collect_evidence(const Observation& observation) {
  voltage_.add_sample(observation);
  return {observation,
          observation.frequency_hz - initial_baseline_.frequency_hz,
          shed_.advance_sample(),
          voltage_.get_smooth_track(),

          voltage_.get_roughness_mw(),
          voltage_.get_rise_mw(),
          voltage_.get_max_hidden_loss_mw()};
}

SampleContext Disturbance::advance_context(const SampleEvidence& evidence) {
  governors_.advance_sample(get_coi_hz() - dynamics_.nominal_hz);
  return {evidence, point_, dynamics_, governors_};
}

void Disturbance::update_bank(const SampleEvidence& evidence) {
  has_failed_ = has_failed_ || !bank_.process_sample(advance_context(evidence));
}

void Disturbance::stop_measuring_steps() {
  if (!voltage_.has_law_failed() ||
      std::ssize(history_) != (newest_.time - start_time_) / sample_period) {
    bank_.ignore_voltage();
    return;
  }
  // The hypotheses so far have read steps into a voltage that does not follow the law.
  bank_ = HypothesisBank(
      make_initial_hypothesis(point_, initial_baseline_, history_.front().observation, voltage_));
  governors_ = GovernorModel(point_, initial_baseline_.frequency_hz - dynamics_.nominal_hz);
  for (const SampleEvidence& evidence : history_) {
    update_bank(evidence);
  }
}

void Disturbance::count_unexplained_fall() {
  constexpr double lag_s = 0.2;
  constexpr double min_deficit_mw = 10;
  const double fall_hz = lagging_hz_ - newest_.frequency_hz;
  lagging_hz_ -= fall_hz * to_seconds(sample_period) / lag_s;
  const bool is_unexplained = voltage_.measures_steps() && !voltage_.has_recent_step() &&
                              newest_.frequency_hz < steady_minimum_hz_ &&
                              fall_hz > min_deficit_mw * point_.get_rocof_hz_per_mw_s() * lag_s;
  unexplained_sample_count_ = is_unexplained ? unexplained_sample_count_ + 1 : 0;
}

void Disturbance::update_onsets() {
  // Until its third sample, a later loss cannot be told from a sag.
  const Hypothesis& best = bank_.get_best_hypothesis();
  if (best.loss_count == 0 ||
      (estimate_.is_loss_confirmed && newest_.time - best.last_onset < 2 * sample_period)) {
    return;
  }
  if (!estimate_.is_loss_confirmed) {
    // A loss with no measured step is found by its ramp, but every relay saw its spike first.
    constexpr Duration max_ramp_delay = 100ms;
    const bool began_with_spike = !best.has_coupling && best.onset - start_time_ <= max_ramp_delay;
    estimate_.onset = began_with_spike ? start_time_ : best.onset;
  }
  estimate_.last_onset = best.loss_count == 1 ? estimate_.onset : best.last_onset;
  estimate_.loss_count = best.loss_count;
}

void Disturbance::update_confirmation() {
  const double start_hz = initial_baseline_.frequency_hz;
  // A return from above nominal is the governors' doing.
  ramp_.add_sample(newest_.frequency_hz - std::min(start_hz, dynamics_.nominal_hz));
  const bool has_fallen = newest_.frequency_hz < start_hz - 4 * newest_.frequency_noise_hz;
  estimate_.is_loss_confirmed =
      has_fallen &&
      compute_loss_probability(!ramp_.has_sustained_ramp()) > confirmation_probability;
}

double Disturbance::compute_loss_probability(bool needs_step_signature) const {
  // Several switching steps are not a loss, unless together they take frequency out of its band.
  const bool counts_sum = estimate_.is_loss_confirmed || get_coi_hz() < steady_minimum_hz_;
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
      !voltage_.has_law_failed() &&
      std::popcount(bank_.get_branch_history() & last_ten_samples) <= max_branch_count;
  estimate_.loss_probability = compute_loss_probability(false);
  shed_.write_posteriors(bank_.get_hypotheses(), newest_.time,
                         estimate_.is_fit_consistent ? 0 : misfit_relative_sigma, estimate_);

  const std::optional<UnitId> unit = bank_.get_best_hypothesis().last_unit;
  double unit_probability = 0;
  for (const Hypothesis& hypothesis : bank_.get_hypotheses()) {
    unit_probability += hypothesis.last_unit == unit ? hypothesis.weight : 0;
  }
  estimate_.unit = unit_probability > 0.5 ? unit : std::nullopt;
  return estimate_;
}

GridTime Disturbance::get_end_time() const {
  if (estimate_.is_loss_confirmed) {
    return estimate_.last_onset + incident_gap;
  }
  // Errors of the model accumulate, and without measured steps they become a series of losses.
  return start_time_ + (voltage_.measures_steps() ? incident_gap : incident_gap / 2);
}

bool Disturbance::is_finished() const {
  constexpr Duration min_duration = 400ms;
  constexpr std::uint32_t min_duration_samples = (1U << min_duration / sample_period) - 1;
  constexpr std::uint32_t last_three_samples = 0b111;
  if (has_failed_) {
    return true;
  }
  const Duration overdue = newest_.time - get_end_time();
  if (overdue >= 0s) {
    return (bank_.get_branch_history() &
            (estimate_.is_loss_confirmed ? last_three_samples : min_duration_samples)) == 0 ||
           (overdue >= 1s && !voltage_.has_recent_step()) || overdue >= incident_gap;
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

void Disturbance::correct_table(TableSummary& table) const {
  if (estimate_.is_loss_confirmed && !has_failed_ && table.telemetry_time < estimate_.last_onset) {
    const SwingFilter& filter = bank_.get_best_hypothesis().filter;
    table.subtract_incident(
        filter.get_mean(SwingFilter::lost_mw),
        1 - point_.get_rocof_hz_per_mw_s() / filter.get_mean(SwingFilter::rocof_hz_per_mw_s));
  }
}

Baseline Disturbance::compute_baseline() const {
  const VoltageTrack flat_voltage{.level_pu = newest_.voltage_pu};
  if (has_failed_) {
    return {newest_.frequency_hz, 0, flat_voltage};
  }
  const Hypothesis& best = bank_.get_best_hypothesis();
  const double surplus_mw =
      best.filter.compute_surplus_mw(dynamics_, best.get_governor_mw(governors_));
  return {initial_baseline_.frequency_hz + best.filter.predict_sample().mean,
          surplus_mw * best.filter.get_mean(SwingFilter::rocof_hz_per_mw_s),
          best.voltage.value_or(flat_voltage)};
}

}  // namespace zomara
