#include "relay/estimation/disturbance.hpp"

#include <bit>

#include "common/core/prefetch.hpp"
#include "relay/estimation/loss_confirmation.hpp"

namespace zomara {
namespace {

constexpr Duration incident_gap = 10s;
constexpr std::size_t max_history_size = 64;

/// The smallest loss that must be shed, over the smallest that is confirmed.
constexpr double min_shed_loss_ratio = 1.7;

/// The added error of every estimate while the trace departs from the model.
constexpr double misfit_relative_sigma = 0.12;

}  // namespace

Disturbance::Disturbance(const SystemOptions& options, OperatingPoint point,
                         const Baseline& baseline, const Observation& first)
    : point_(std::move(point)),
      dynamics_(point_),
      governors_(point_, baseline),
      bank_(make_quiet_hypothesis(dynamics_, baseline, first.frequency_noise_hz)),
      ramp_(dynamics_.load_mw * dynamics_.rocof_hz_per_mw_s),
      steps_(baseline.voltage),
      initial_baseline_(baseline),
      steady_minimum_hz_(options.steady_minimum_hz),
      band_exit_(
          options.steady_minimum_hz, baseline.frequency_hz,
          min_shed_loss_ratio * point_.get_table().get_min_loss_mw() * dynamics_.rocof_hz_per_mw_s),
      start_time_(first.time),
      newest_{.time = first.time - sample_period} {
  estimate_.onset = estimate_.last_onset = first.time;
}

double Disturbance::get_coi_hz() const {
  return initial_baseline_.frequency_hz +
         bank_.get_best_hypothesis().filter.get_mean(SwingFilter::coi_hz);
}

void Disturbance::process_sample(const Observation& observation) {
  prefetch_object(*this);
  while (observation.time - newest_.time >= 2 * sample_period) {
    newest_ = {.time = newest_.time + sample_period};
    bank_.skip_sample(advance_context({newest_, 0, shed_.advance_sample()}));
  }
  steps_.add_observation(observation, dynamics_.step_law);
  newest_ = observation;
  const SampleEvidence evidence{observation,
                                observation.frequency_hz - initial_baseline_.frequency_hz,
                                shed_.advance_sample()};
  update_bank(evidence);
  if (!has_failed_ && dynamics_.step_law.is_trusted) {
    if (history_.size() < max_history_size) {
      history_.push_back(evidence);
    }
    check_step_law();
  }
  // A burst of sags that also inflates the noise estimate leaves no usable measurement.
  constexpr double max_noise_hz = 0.03;
  has_failed_ = has_failed_ || (!estimate_.is_fit_consistent && !estimate_.is_loss_confirmed &&
                                observation.frequency_noise_hz > max_noise_hz);
  if (has_failed_) {
    return;
  }
  shed_.record_sample(observation, bank_);
  if (evidence.expected_shed_mw > 0 ||
      (observation.time - start_time_) % get_refresh_period() < sample_period) {
    is_posterior_current_ = is_estimate_current_ = false;
  }
  update_onsets();
  first_step_.record_sample(observation.time, bank_.get_best_hypothesis(), dynamics_.step_law);
  estimate_.step_mw = first_step_.get_own_mw();
  if (!estimate_.is_loss_confirmed) {
    update_confirmation({evidence, point_, dynamics_, governors_});
    band_exit_.add_sample(observation.frequency_hz, !dynamics_.step_law.is_trusted ||
                                                        steps_.has_voltage_moved(observation.time));
  }
}

/// The sources cost more than the filters, and change slowly once the steps have ended.
Duration Disturbance::get_refresh_period() const {
  constexpr std::uint32_t last_twelve_samples = 0xfff;
  if ((bank_.get_activity_history() & last_twelve_samples) != 0 || newest_.gap > 0s) {
    return sample_period;
  }
  if (!estimate_.is_loss_confirmed || bank_.get_activity_history() != 0) {
    return 3 * sample_period;
  }
  return newest_.time - estimate_.last_onset < 2s ? 200ms : 500ms;
}

SampleContext Disturbance::advance_context(const SampleEvidence& evidence) {
  governors_.advance_sample(get_coi_hz() - dynamics_.nominal_hz);
  return {evidence, point_, dynamics_, governors_};
}

void Disturbance::update_bank(const SampleEvidence& evidence) {
  has_failed_ = has_failed_ || !bank_.process_sample(advance_context(evidence));
  // Load may already have been shed for a loss in a long gap, which would overstate what is
  // missing.
  if (!has_failed_ && evidence.observation.gap > max_gap_with_loss) {
    const Hypothesis& best = bank_.get_best_hypothesis();
    has_failed_ = (best.event_history & 1) != 0;
  }
}

void Disturbance::check_step_law() {
  constexpr double min_recovery_sigmas = 20;
  constexpr std::uint32_t last_four_samples = 0b1111;
  const Hypothesis& best = bank_.get_best_hypothesis();
  const double recovery_pu = best.filter.get_mean(SwingFilter::dip_pu) * (1 - StepLaw::dip_decay);
  is_law_verified_ =
      is_law_verified_ || ((bank_.get_activity_history() & last_four_samples) == 0 &&
                           std::abs(recovery_pu) > min_recovery_sigmas * newest_.voltage_noise_pu);
  // Two losses and both edges of two sags make six. A restore can make any number.
  const int max_step_count = is_law_verified_ ? 12 : 6;
  const bool is_switching = best.edge_history == 0 && best.filter.get_mean(SwingFilter::lost_mw) <
                                                          point_.get_table().get_min_loss_mw();
  // A large swing can read as a series of phase jumps, which says nothing against the law.
  if (is_switching || !steps_.has_voltage_moved(newest_.time) ||
      std::popcount(best.step_history) <= max_step_count) {
    return;
  }
  dynamics_.step_law.is_trusted = false;
  estimate_.is_fit_consistent = false;
  if (std::ssize(history_) <= (newest_.time - start_time_) / sample_period) {
    has_failed_ = estimate_.is_loss_confirmed;
    return;
  }
  // The hypotheses so far have read steps into a voltage that does not follow the law.
  bank_ = HypothesisBank(make_quiet_hypothesis(dynamics_, initial_baseline_,
                                               history_.front().observation.frequency_noise_hz));
  governors_ = GovernorModel(point_, initial_baseline_);
  for (const SampleEvidence& evidence : history_) {
    update_bank(evidence);
  }
}

const Posterior& Disturbance::get_posterior() {
  if (!std::exchange(is_posterior_current_, true)) {
    posterior_.collect_sources(bank_.get_hypotheses(), point_, dynamics_, newest_);
  }
  return posterior_;
}

void Disturbance::update_onsets() {
  // Until its third sample, a later loss cannot be told from a sag.
  const Loss* loss = bank_.get_best_hypothesis().loss.get();
  if (loss == nullptr ||
      (estimate_.is_loss_confirmed && newest_.time - loss->onset < 2 * sample_period)) {
    return;
  }
  if (!estimate_.is_loss_confirmed) {
    // A loss with no measured step is found by its ramp, but every relay saw its spike first.
    constexpr Duration max_ramp_delay = 100ms;
    const bool began_with_spike = !(loss->has_step && dynamics_.step_law.is_trusted) &&
                                  loss->first_onset - start_time_ <= max_ramp_delay;
    estimate_.onset = began_with_spike ? start_time_ : loss->first_onset;
  }
  const GridTime last_onset = bank_.get_best_hypothesis().get_last_onset(point_.get_table());
  const bool has_later_loss = last_onset > loss->first_onset;
  estimate_.last_onset = has_later_loss ? last_onset : estimate_.onset;
  estimate_.loss_count = has_later_loss ? loss->count : 1;
}

void Disturbance::update_confirmation(const SampleContext& context) {
  const double start_hz = initial_baseline_.frequency_hz;
  // A return from above nominal is caused by the governors.
  ramp_.add_sample(newest_.frequency_hz - std::min(start_hz, dynamics_.nominal_hz));
  const Hypothesis& best = bank_.get_best_hypothesis();
  estimate_.is_loss_confirmed =
      has_loss_pattern(context, best, ramp_.has_sustained_ramp()) &&
      is_loss_certain(context, best, get_posterior(), counts_sum_of_steps());
}

void Disturbance::set_confirmed_shed(GridTime as_of, double shed_mw, double unseen_mw) {
  if (shed_.add_confirmation(as_of, shed_mw, unseen_mw)) {
    is_estimate_current_ = false;
  }
}

void Disturbance::set_fleet_step(const wire::FleetStep& step) {
  if (first_step_.add_fleet_step(step) && first_step_.compute_mw_per_coupled_mw()) {
    is_estimate_current_ = false;
  }
}

const DeficitEstimate& Disturbance::get_estimate() {
  if (!std::exchange(is_estimate_current_, true)) {
    estimate_.loss_probability =
        estimate_.is_loss_confirmed
            ? 1
            : get_posterior().compute_loss_probability(point_.get_table().get_min_loss_mw(),
                                                       counts_sum_of_steps());
    get_posterior().write_estimate(
        {shed_.get_confirmation(), first_step_.compute_mw_per_coupled_mw()},
        estimate_.is_fit_consistent ? 0 : misfit_relative_sigma, estimate_);
    estimate_.shed_share = steps_.align_shed_share(estimate_.shed_share);
  }
  return estimate_;
}

GridTime Disturbance::get_end_time() const {
  if (estimate_.is_loss_confirmed) {
    // A loss near the limit starts a new incident. Sizing it alone is right on either side.
    return estimate_.last_onset + incident_gap - 5 * sample_period;
  }
  // Errors of the model accumulate, and without measured steps they become a series of losses.
  constexpr Duration confirmation_time = 2s;
  const Duration duration =
      dynamics_.step_law.is_trusted ? incident_gap - sample_period : incident_gap / 2;
  return std::clamp(estimate_.last_onset + confirmation_time, start_time_ + duration,
                    start_time_ + duration + confirmation_time);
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
    return (bank_.get_activity_history() &
            (estimate_.is_loss_confirmed ? last_three_samples : min_duration_samples)) == 0 ||
           (overdue >= 1s && !steps_.has_voltage_moved(newest_.time)) || overdue >= incident_gap;
  }
  if (estimate_.is_loss_confirmed || newest_.time - start_time_ < min_duration ||
      (bank_.get_activity_history() & min_duration_samples) != 0) {
    return false;
  }
  // A loss too small to shed for stays open, because a later loss is judged on their sum.
  return std::ranges::none_of(bank_.get_hypotheses(), [](const Hypothesis& hypothesis) {
    return hypothesis.loss && hypothesis.weight > 1e-3;
  });
}

void Disturbance::correct_table(TableSummary& table) {
  if (!estimate_.is_loss_confirmed || has_failed_ || table.telemetry_time >= estimate_.last_onset) {
    return;
  }
  if (const SourceEstimate* source = get_posterior().find_best_source()) {
    table.subtract_incident(source->total_mw.mean, 1 - source->inertia_ratio.mean);
  }
}

Baseline Disturbance::compute_baseline() const {
  using enum SwingFilter::State;
  Baseline baseline = Baseline::from_observation(newest_);
  if (has_failed_) {
    return baseline;
  }
  const SwingFilter& filter = bank_.get_best_hypothesis().filter;
  baseline.frequency_hz = initial_baseline_.frequency_hz +
                          (filter.get_mean(period_mean_hz) + filter.get_mean(previous_mean_hz)) / 2;
  baseline.rocof_hz_per_s = dynamics_.rocof_hz_per_mw_s *
                            filter.compute_surplus_mw(dynamics_, governors_.get_response_mw());
  if (dynamics_.step_law.is_trusted) {
    baseline.voltage = {filter.get_marginal(level_pu), filter.get_marginal(dip_pu),
                        filter.get_covariance()(level_pu, dip_pu)};
  }
  return baseline;
}

}  // namespace zomara
