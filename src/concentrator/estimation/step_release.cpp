#include "concentrator/estimation/step_release.hpp"

#include <ranges>

namespace zomara {
namespace {

/// Two switchings of load add up to this multiple of the resolution.
constexpr double double_switching_ratio = 4.0 / 3;

/// The playback's errors after a fault or a gap are not normal, so a step with no place needs five
/// standard errors.
constexpr double max_error_share = 0.2;

/// A smaller remainder of a loss that has returned may be an error of the balance.
constexpr double remainder_sigmas = 3;

/// A loss of this multiple of `standalone_loss_mw`, 80 MW by default, must be relieved in 250 ms.
constexpr double fast_relief_ratio = 2;

/// That leaves this long after the jump, beside the phasor filter, the network and the breakers.
constexpr int fast_relief_count = count_samples(100ms);

/// A grid of up to this many buses has too few with no unit for `measure_network_misfit`.
constexpr std::size_t max_compact_bus_count = 8;

/// A sag that passes for a trip lowers the mean voltage by more than this.
constexpr double min_sag_dip_pu = 0.1;

/// Voltage relief and governors leave the rotors more than this share of a trip that is not shed.
constexpr double min_rotor_share = 0.4;

/// The period of the slowest forced oscillation.
constexpr int max_period_count = count_samples(5s);

/// A trough of an oscillation that is still growing is at most this multiple of the one before.
constexpr double max_trough_ratio = 2;

/// The model of a tripped unit adds at most this share of the step that its trip leaves.
constexpr double max_response_share = 0.4;

/// A resistive fault beside a source changes the flows exactly as the loss of a part of that source
/// does, and only its clearing shows it. Returns whether `held` has waited for that as long as its
/// relief can.
bool outlasts_likely_fault(const DeficitEstimator& estimator, const ShedSchedule& schedule,
                           const HeldStep& held) {
  const PowerStep& step = *held.step;
  const SampleIndex newest = estimator.get_newest_index();
  const bool needs_fast_relief =
      step.source == SourceEvidence::present &&
      held.mw > fast_relief_ratio * schedule.get_standalone_mw(estimator.get_header().load_mw());
  if (needs_fast_relief && !step.has_other_supply) {
    return true;
  }
  return step.source != SourceEvidence::absent &&
         estimator.get_steps().back().last_index < newest &&
         newest - step.last_index >=
             (needs_fast_relief ? fast_relief_count : primary_clearing_count);
}

/// The sum of `step` and the later steps.
PowerEstimate sum_since(const DeficitEstimator& estimator, const PowerStep& step) {
  const std::deque<PowerStep>& steps = estimator.get_steps();
  const auto first = std::ranges::lower_bound(steps, step.first_index, {}, &PowerStep::first_index);
  return estimator.sum_steps(first - steps.begin(), steps.size());
}

/// Whether frequency had had time to answer `held` before the next loss, and had not. That loss's
/// fall then says nothing about it, and neither does later wander. `refute_steps` judges a fault.
bool is_unanswered(const DeficitEstimator& estimator, const HeldStep& held) {
  const PowerStep& step = *held.step;
  const SampleIndex due_index = step.first_index + ShedSchedule::max_fault_count;
  std::optional<SampleIndex> last;
  const auto add_loss = [&](SampleIndex before_index) {
    if (before_index >= step.first_index) {
      last = std::min(last.value_or(before_index), before_index);
    }
  };
  for (const TrippedUnit& trip : estimator.get_trips()) {
    add_loss(trip.before_index);
  }
  for (const PowerStep& later : estimator.get_steps()) {
    if (later.size.mean_mw > estimator.get_resolution_mw()) {
      add_loss(later.before_index);
    }
  }
  return !step.follows_fault && last > due_index &&
         !estimator.has_frequency_fallen(
             step.before_index, held.mw,
             std::min(*last, step.first_index + ShedSchedule::lasting_loss_count));
}

/// The samples from `first` to `last` at which frequency was lowest and highest.
std::ranges::minmax_result<SampleIndex> find_extremes(const DeficitEstimator& estimator,
                                                      SampleIndex first, SampleIndex last) {
  return std::ranges::minmax(
      std::views::iota(std::min(first, last), last + 1), {},
      [&](SampleIndex index) { return estimator.measure_deviation_hz(index); });
}

/// A large oscillation drives the models out of step, and their errors pass for faults and trips.
/// Returns whether frequency has stayed within that oscillation's range since `trip`.
bool may_be_oscillation(const DeficitEstimator& estimator, const ShedSchedule& schedule,
                        const TrippedUnit& trip) {
  const auto [trough, crest] =
      find_extremes(estimator, trip.before_index - max_period_count, trip.before_index);
  const double trough_hz = -estimator.measure_deviation_hz(trough);
  const bool oscillates =
      estimator.has_oscillation() ||
      std::min(trough_hz, estimator.measure_deviation_hz(crest)) > schedule.low_fall_hz;
  return oscillates && -estimator.measure_deviation_hz(
                           find_extremes(estimator, trip.index, estimator.get_newest_index()).min) <
                           std::min(schedule.hold_fall_hz, max_trough_ratio * trough_hz);
}

/// On a grid of a few buses, a sag beside one trip has the flows of a further trip. Returns whether
/// `trip` may be such a sag, and can wait: the shed for the larger trip stops the measured fall.
bool may_be_sag(const DeficitEstimator& estimator, const ShedSchedule& schedule,
                const PowerStep& step, const TrippedUnit& trip) {
  const SampleIndex now = estimator.get_newest_index();
  const BalanceHistory& history = estimator.get_context().history;
  const BalanceSample* before = find_by_index(history, trip.before_index);
  if (before == nullptr || now - trip.index > ShedSchedule::lasting_loss_count) {
    return false;
  }
  // A sag passes for one trip, so three are real. The larger of two is shed in either case.
  const std::deque<TrippedUnit>& trips = estimator.get_trips();
  const auto pair = std::ranges::equal_range(trips, trip.index, {}, &TrippedUnit::index);
  const TrippedUnit& larger = *std::ranges::max_element(
      pair, {}, [](const TrippedUnit& item) { return item.prior_output.mean_mw; });
  if (pair.size() != 2 || larger.unit == trip.unit) {
    return false;
  }
  const Trace& means = estimator.get_trace().get_means();
  const double dip_pu = means.get_point(trip.before_index).voltage_pu -
                        means.get_point(std::min(step.last_index + 1, now)).voltage_pu;
  // On a larger grid, the buses with no unit would have shown a sag.
  if (before->is_missing.size() > max_compact_bus_count || !(dip_pu > min_sag_dip_pu)) {
    return false;
  }
  const SampleIndex first = now - 2 * schedule.jump_count;
  if (first < step.last_index) {
    return true;
  }
  // Later openings have not had their whole effect, and their jumps of phase pass for a fall.
  const double opened_mw =
      before->tabled_mw -
      std::ranges::lower_bound(history, first - schedule.jump_count, {}, &BalanceSample::index)
          ->tabled_mw;
  return estimator.get_swing_model().get_inertia(now) *
             means.find_fall_hz_per_s(first, now).value_or(0) <
         min_rotor_share * (trip.output.mean_mw + std::max(0.0, larger.output.mean_mw - opened_mw));
}

}  // namespace

bool is_step_sized(const HeldStep& held) {
  return held.step->size.sigma_mw < max_error_share * held.mw;
}

/// A fault that passes for a trip lowers the voltage further, which relieves more load.
double estimate_fall_hz_per_s(const DeficitEstimator& estimator, const TrippedUnit& trip) {
  const SampleIndex now = estimator.get_newest_index();
  const double expected_hz_per_s =
      trip.output.mean_mw / estimator.get_swing_model().get_inertia(now);
  const auto step = std::ranges::find(estimator.get_steps(), trip.index, &PowerStep::first_index);
  if (step == estimator.get_steps().end() || !step->has_fault_dip) {
    return expected_hz_per_s;
  }
  return std::min(expected_hz_per_s, estimator.get_trace()
                                         .get_means()
                                         .find_fall_hz_per_s(step->last_index + 1, now)
                                         .value_or(expected_hz_per_s));
}

bool may_release_trip(const DeficitEstimator& estimator, const TrippedUnit& trip, bool is_urgent) {
  const SampleIndex now = estimator.get_newest_index();
  const auto step = std::ranges::find(estimator.get_steps(), trip.index, &PowerStep::first_index);
  // Load that returns lowers frequency too.
  if (now - trip.index >= ShedSchedule::lasting_loss_count &&
      (step == estimator.get_steps().end() || !step->may_be_return) &&
      estimator.has_frequency_fallen(trip.before_index, trip.output.mean_mw)) {
    return true;
  }
  // A resistive fault makes frequency urgent too, and leaves the playback wrong by a unit's output.
  return is_urgent && step != estimator.get_steps().end() &&
         step->trip_log_odds >
             (step->follows_fault ? certain_fault_log_odds : certain_trip_log_odds);
}

bool may_be_imitation(const DeficitEstimator& estimator, const ShedSchedule& schedule,
                      const TrippedUnit& trip) {
  const auto step = std::ranges::find(estimator.get_steps(), trip.index, &PowerStep::first_index);
  return trip.is_inferred && step != estimator.get_steps().end() &&
         (step->follows_fault ? may_be_oscillation(estimator, schedule, trip)
                              : may_be_sag(estimator, schedule, *step, trip));
}

double estimate_loss_mw(const DeficitEstimator& estimator, const PowerStep& step) {
  const double mw = step.size.mean_mw;
  const BalanceSample* before = find_by_index(estimator.get_context().history, step.before_index);
  if (step.has_trip || step.follows_fault || before == nullptr ||
      mw < step.supply_mw + step.size.sigma_mw) {
    return mw;
  }
  double largest_mw = 0;
  for (const std::uint32_t unit : step.candidates) {
    const double output_mw = before->units[unit].get_mechanical_mw();
    largest_mw = output_mw < mw ? std::max(largest_mw, output_mw) : largest_mw;
  }
  return largest_mw > (1 - max_response_share) * mw ? largest_mw : mw;
}

bool may_release_step(const DeficitEstimator& estimator, const ShedSchedule& schedule,
                      const HeldStep& held, const HeldTotal& total) {
  const PowerStep& step = *held.step;
  const SampleIndex newest = estimator.get_newest_index();
  const SampleIndex age = newest - step.first_index;
  const double prompt_mw =
      ShedSchedule::undersized_share * schedule.get_standalone_mw(estimator.get_header().load_mw());
  const bool is_large = held.mw > prompt_mw;
  const bool exceeds_switching = held.mw > estimator.get_resolution_mw();
  const double two_switchings_mw = double_switching_ratio * estimator.get_resolution_mw();
  const bool exceeds_two_switchings = held.mw > two_switchings_mw;
  const bool has_fallen = estimator.has_frequency_fallen(step.before_index, held.mw);
  const bool is_located = !step.zone.empty() && !held.is_remainder;
  const bool is_sized = is_step_sized(held);
  const bool outlasts_fault = age > ShedSchedule::max_fault_count;
  const bool outlasts_return = age >= ShedSchedule::lasting_loss_count;

  // The openings of a shed can hide the fall, but not the imbalance that they leave.
  const bool is_measured = has_fallen || estimator.has_imbalance(held.mw);

  if (is_unanswered(estimator, held)) {
    return false;
  }
  // What a doubtful trip leaves may be a part of one fault.
  if (step.has_trip && !step.has_certain_trip && !outlasts_fault) {
    return false;
  }
  // A switched line changes the losses, which is shed only as far as frequency needs it.
  if (step.has_switched_line && step.size.mean_mw <= prompt_mw && !total.is_urgent) {
    return false;
  }
  // More than the unmetered sources gave is a resistive fault, load, or a trip that was missed.
  if (held.mw > step.supply_mw + step.size.sigma_mw) {
    const bool is_plain = !step.follows_fault && step.kind != PowerStep::Kind::gap;
    return outlasts_fault && exceeds_switching && has_fallen && !estimator.is_in_fault() &&
           ((step.may_be_trip && (is_sized || (is_large && (is_plain || total.is_urgent)))) ||
            (is_large && is_plain && (total.is_urgent || (is_located && total.is_low))));
  }
  if (step.is_gradual && estimator.get_trace().is_in_trough()) {
    return false;
  }
  // Frequency stays low after a shed, while a fault's errors can still pass for a further loss.
  // In a new island, the overvoltage after the shed even keeps it falling.
  if (total.is_urgent && is_measured &&
      (is_located || !step.follows_fault ||
       (is_sized && estimator.is_frequency_falling(held.mw) &&
        !estimator.follows_split(newest, ShedSchedule::lasting_loss_count)))) {
    return true;
  }
  // The lines cannot carry a held loss, and machines will lose synchronism before frequency falls.
  if (is_located && is_large && has_fallen && estimator.is_voltage_collapsing()) {
    return true;
  }
  // A trip changes the line losses, by more than the filter expects of a line whose resistance is
  // not given.
  if (!is_large && !is_sized &&
      std::ranges::any_of(estimator.get_trips(), [&](const TrippedUnit& trip) {
        return std::abs(trip.index - step.first_index) < schedule.jump_count;
      })) {
    return false;
  }
  // An oscillation moves the playback, but keeps frequency in the steady band.
  if (step.is_gradual) {
    return outlasts_fault && (outlasts_return || !step.follows_fault) && has_fallen &&
           total.is_low && !estimator.has_oscillation();
  }
  // The phasors of a voltage that recovers slowly distort the balance, as an oscillation does.
  if (step.kind == PowerStep::Kind::cleared && !is_large && !total.is_low &&
      (estimator.has_oscillation() || estimator.is_voltage_recovering(step))) {
    return false;
  }
  if (step.follows_fault || held.is_remainder) {
    // What remains of a loss is no switching, and is shed once a feeder can resolve it.
    const bool remains_of_loss =
        (!step.zone.empty() || is_step_sized({&step, step.size.mean_mw})) &&
        held.mw > remainder_sigmas * sum_since(estimator, step).sigma_mw &&
        step.size.mean_mw > two_switchings_mw && held.mw > estimator.get_resolution_mw() / 2;
    return has_fallen && (outlasts_return ? exceeds_two_switchings || remains_of_loss ||
                                                (exceeds_switching && total.is_low)
                                          : is_located && is_large && is_sized && !step.may_return);
  }
  if (step.kind == PowerStep::Kind::gap) {
    return exceeds_switching && has_fallen && is_sized;
  }
  if (step.has_pickup && is_large && outlasts_likely_fault(estimator, schedule, held) &&
      (is_located || (age >= schedule.confirmation_count && !step.may_return))) {
    return true;
  }
  // The openings of a shed can hide the rotors' pickup. A step with no bus must exceed two
  // switchings by its own error.
  return outlasts_fault &&
         ((is_located && exceeds_switching &&
           ((step.has_pickup && has_fallen) || (total.is_shedding && is_measured))) ||
          (has_fallen && ((total.mw > prompt_mw && !outlasts_return) ||
                          (total.is_low && total.mw > estimator.get_resolution_mw()) ||
                          (outlasts_return && held.mw - step.size.sigma_mw > two_switchings_mw))));
}

}  // namespace zomara
