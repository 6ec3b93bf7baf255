#include "concentrator/incident/shed_policy.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr double min_loss_mw = ShedSchedule::min_loss_mw;

/// Whole feeders cannot resolve a share of a small loss, which may be exceeded by this much
/// instead.
constexpr double max_excess_mw = 2.7;

/// The lower bound is this many standard deviations under the estimate.
constexpr double bound_sigmas = 3;

/// In an emergency there is little time to correct an under-shed either.
constexpr double emergency_sigmas = 2.5;

constexpr double min_round_share = 0.02;

/// The rest is still beyond what cut-off relays open.
constexpr double unconfirmed_share = 0.17;

/// Customers lose slightly less than the deficit on average.
constexpr double target_share = 0.99;

/// The amount of a loss is settled within this time. Only frequency can add to it later.
constexpr int settling_count = count_samples(6s);

/// The longest dead time of an automatic recloser. Load that returns later is a deficit.
constexpr int max_return_count = count_samples(15s);

constexpr int emergency_window_count = count_samples(200ms);
constexpr int recovery_window_count = count_samples(1s);

/// Governors take the rest of a ramp, which allows for the error of their model.
constexpr double ramp_share = 0.8;

double add_tolerance(double mw) {
  return std::max(ShedSchedule::max_shed_ratio * mw, mw + max_excess_mw);
}

/// The RoCoF, in Hz/s, from the lowest of some earlier samples to the highest of the newest. No
/// phase jump can raise it.
double measure_sustained_fall(const Trace& means, int jump_count) {
  const SampleIndex now = means.get_newest_index();
  float earlier_hz = std::nanf("");
  float newest_hz = std::nanf("");
  for (int age = 0; age <= jump_count; ++age) {
    earlier_hz =
        std::fmin(earlier_hz, means.get_point(now - emergency_window_count - age).deviation_hz);
    newest_hz = std::fmax(newest_hz, means.get_point(now - age).deviation_hz);
  }
  return (earlier_hz - newest_hz) /
         to_seconds((emergency_window_count - jump_count) * sample_period);
}

bool is_significant(const PowerEstimate& size) {
  // A surplus only prevents shedding, so it needs less proof than a deficit.
  return size.mean_mw > std::max(min_loss_mw, min_loss_mw / 1.5 + bound_sigmas * size.sigma_mw) ||
         -size.mean_mw > std::max(0.8 * min_loss_mw, size.sigma_mw);
}

}  // namespace

bool ShedPolicy::is_disturbed(const DeficitTracker& tracker) const {
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex now = means.get_newest_index();
  const auto& disturbances = tracker.get_disturbances();
  return (!disturbances.empty() && !disturbances.back().is_final) ||
         now - tracker.get_last_shed_index() < ShedSchedule::incident_count ||
         sum_incident(tracker).last != nullptr ||
         means.get_point(now).deviation_hz < (options_.steady_minimum_hz - options_.nominal_hz) / 2;
}

/// An unexplained loss may be generation that returns, so it waits while frequency leaves time.
bool ShedPolicy::is_released(const Disturbance& disturbance, SampleIndex now) const {
  return disturbance.explanation || disturbance.round_index ||
         (!disturbance.may_reverse &&
          disturbance.size->mean_mw >
              2 * min_loss_mw + bound_sigmas * disturbance.size->sigma_mw) ||
         now - disturbance.first_index >= ShedSchedule::lasting_loss_count;
}

ShedPolicy::Incident ShedPolicy::sum_incident(const DeficitTracker& tracker) const {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  const double safe_surplus_mw = ShedSchedule::safe_surplus_share * schedule_.urgent_hz_per_s *
                                 tracker.get_swing_model().get_inertia(now);
  Incident incident;
  double surplus_mw = 0;
  SampleIndex previous_index = 0;
  for (const Disturbance& disturbance : tracker.get_disturbances()) {
    if (!disturbance.size || !is_significant(disturbance.explanation ? disturbance.explanation->size
                                                                     : *disturbance.size)) {
      continue;
    }
    // The power balance adds slow changes of load to a step, and the angles do not.
    if (disturbance.largest_step_mw > 0 && disturbance.largest_step_mw < min_loss_mw &&
        disturbance.size->mean_mw > 0 && disturbance.size->mean_mw < 4 * min_loss_mw &&
        !disturbance.explanation) {
      continue;
    }
    if (incident.last != nullptr &&
        disturbance.first_index - incident.last->first_index >= ShedSchedule::incident_count) {
      incident = {};
    }
    surplus_mw = disturbance.first_index - std::exchange(previous_index, disturbance.last_index) >
                         max_return_count
                     ? 0
                     : surplus_mw;
    double mw = disturbance.size->mean_mw;
    const bool is_unit = disturbance.explanation && disturbance.explanation->unit;
    if (!is_unit && disturbance.restored_mw > 0 &&
        mw < 1.25 * disturbance.restored_mw + min_loss_mw / 2) {
      continue;
    }
    if (mw < 0) {
      // Generation that returns cancels its loss. Any more is load that has dropped.
      const double held_mw = std::min(-mw, incident.held_mw);
      const double returned_mw = std::min(-mw - held_mw, incident.deficit_mw);
      incident.held_mw -= held_mw;
      incident.deficit_mw -= returned_mw;
      incident.deficit_mw *= incident.deficit_mw < min_loss_mw + returned_mw / 4 ? 0 : 1;
      surplus_mw -= mw + held_mw + returned_mw;
    } else if (!is_unit && surplus_mw > 0 && mw < 1.2 * surplus_mw + min_loss_mw) {
      surplus_mw = std::max(0.0, surplus_mw - mw);  // Dropped load has returned.
    } else if (!is_released(disturbance, now)) {
      incident.held_mw += mw;
    } else {
      const double offset_mw = std::clamp(surplus_mw - safe_surplus_mw, 0.0, mw);
      surplus_mw = offset_mw < mw ? 0 : surplus_mw - mw;
      incident.first = incident.first == nullptr ? &disturbance : incident.first;
      incident.last = &disturbance;
      incident.deficit_mw += mw - offset_mw;
      incident.open_variance += disturbance.is_final ? 0 : std::pow(disturbance.size->sigma_mw, 2);
    }
  }
  if (incident.last != nullptr &&
      now - incident.last->first_index >= ShedSchedule::incident_count) {
    return {.held_mw = incident.held_mw};
  }
  return incident;
}

/// Cut-off relays act on an identified loss once they have seen the fleet's openings or their
/// absence, and on any other when it has lasted.
bool ShedPolicy::may_silent_relays_open(const Disturbance& disturbance, SampleIndex now) const {
  if (disturbance.size->mean_mw + disturbance.unobserved_mw < standalone_mw_ / 2) {
    return false;
  }
  const SampleIndex round_index = disturbance.round_index.value_or(now);
  const bool is_identified = disturbance.explanation &&
                             disturbance.first_index == disturbance.last_index &&
                             round_index - disturbance.first_index < signature_length;
  SampleIndex decision_index = disturbance.first_index + ShedSchedule::standalone_count;
  if (is_identified) {
    const bool is_visible = disturbance.shed_mw > 0.8 * disturbance.size->mean_mw;
    decision_index = std::max(
        round_index + schedule_.jump_count + schedule_.get_visible_count() + 1,
        disturbance.first_index + (is_visible ? 0 : signature_length + schedule_.jump_count));
  }
  return now <= decision_index + schedule_.max_breaker_count;
}

/// Whether cut-off relays may take the network to be down before they see a round issued now.
bool ShedPolicy::is_late(const DeficitTracker& tracker, const Disturbance& disturbance) const {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  const double rocof_hz_per_s =
      disturbance.size->mean_mw / tracker.get_swing_model().get_inertia(now);
  return now - disturbance.first_index >
         schedule_.get_fleet_sample(rocof_hz_per_s,
                                    disturbance.explanation && disturbance.explanation->unit);
}

/// What governors supplied before the first loss is a gradual loss, and part of the deficit.
double ShedPolicy::measure_earlier_mw(const DeficitTracker& tracker,
                                      const Incident& incident) const {
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex start = std::max<SampleIndex>(
      0, incident.first->first_index - means.get_oldest_index() - schedule_.jump_count);
  const double deviation_hz = means.get_point(means.get_oldest_index() + start).deviation_hz;
  // After a step, governors swing for much longer than this window.
  const bool follows_step =
      std::ranges::any_of(tracker.get_disturbances(), [&](const Disturbance& item) {
        const SampleIndex age = incident.first->first_index - item.first_index;
        return age > 0 && age < ShedSchedule::overshoot_count && item.size &&
               (item.explanation || item.size->mean_mw < -2 * min_loss_mw);
      });
  if (follows_step || !(deviation_hz < -schedule_.surplus_hz / 2)) {
    return 0;
  }
  const std::vector<float> response_mw = tracker.get_swing_model().replay_governors(means);
  // A swing of the governors does not last for half of its period.
  const float lasting_mw =
      2 * *std::min_element(
              response_mw.begin() + std::max<SampleIndex>(0, start - 3 * recovery_window_count),
              response_mw.begin() + start + 1);
  const bool is_low = deviation_hz < options_.steady_minimum_hz - options_.nominal_hz;
  return std::max(0.0, (is_low ? response_mw[start] : std::min(response_mw[start], lasting_mw)) -
                           min_loss_mw / 2);
}

ShedRequest ShedPolicy::request_deficit(const DeficitTracker& tracker,
                                        const Incident& incident) const {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  if (incident.last == nullptr || now - incident.last->last_index > settling_count) {
    return {.order_limit_mw = incident.held_mw};
  }
  const wire::TableHeader& header = tracker.get_header();
  const Disturbance& last = *incident.last;
  const double urgent_mw = schedule_.urgent_hz_per_s * tracker.get_swing_model().get_inertia(now);
  const double shed_mw =
      tracker.sum_automatic_mw(incident.first->first_index) -
      std::max(0.0, ramp_share * measure_earlier_mw(tracker, incident) - min_loss_mw / 2);
  const double bound_mw =
      incident.deficit_mw -
      (is_in_emergency_ || (last.explanation && last.size->mean_mw > urgent_mw) ? emergency_sigmas
                                                                                : bound_sigmas) *
          std::sqrt(incident.open_variance);
  ShedRequest request{
      .target_mw = target_share * incident.deficit_mw -
                   header.reserve_credit() * header.dependable_reserve_mw() - shed_mw,
      .limit_mw = add_tolerance(bound_mw) - shed_mw,
      .order_limit_mw = add_tolerance(incident.deficit_mw) + incident.held_mw - shed_mw,
      .may_silent_relays_open = may_silent_relays_open(*incident.last, now) ||
                                may_silent_relays_open(*incident.first, now),
      .is_first_round = !incident.last->round_index};
  // Only the power balance shows whether unobserved relays have opened.
  if (!request.may_silent_relays_open && !last.balance && !is_in_emergency_) {
    request.limit_mw -= last.unobserved_mw;
  }
  // A loss that leaves time, and that no telemetry sizes, is completed once the balance confirms
  // it.
  if (!last.balance && last.size->mean_mw < std::min(urgent_mw, 2.5 * standalone_mw_) &&
      last.size->sigma_mw > min_round_share * last.size->mean_mw) {
    request.target_mw -= unconfirmed_share * last.size->mean_mw;
  }
  // A jump that has not been sized yet may be the return of an unexplained loss.
  const Trace& means = tracker.get_trace().get_means();
  const bool is_high = !last.round_index && last.may_reverse &&
                       means.get_point(now).deviation_hz > schedule_.surplus_hz / 2;
  const bool may_have_returned =
      !last.explanation && (is_high || !tracker.get_disturbances().back().size);
  // Each round disturbs the trace, so small additions wait for the final size.
  const bool is_negligible =
      incident.open_variance > 0 && !request.is_first_round &&
      std::min(request.target_mw, request.limit_mw) < min_round_share * incident.deficit_mw;
  if (may_have_returned || is_negligible) {
    request.target_mw = 0;
  }
  return request;
}

double ShedPolicy::size_emergency(const DeficitTracker& tracker) {
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex now = means.get_newest_index();
  const SampleIndex first = now - emergency_window_count;
  const double fall_hz_per_s = means.find_fall_hz_per_s(first, now).value_or(0);
  // Connected relays must not act later than one that is cut off, which has no network delay.
  // The cap keeps the phase jumps of a fault from passing for a fall.
  const double sustained_hz = tracker.get_trace().get_lowest_deviation_hz();
  const double lowest_hz =
      sustained_hz -
      std::clamp(fall_hz_per_s * to_seconds(2 * schedule_.jump_count * sample_period), 0.0,
                 std::abs(sustained_hz) / 2);
  const bool was_in_emergency =
      std::exchange(is_in_emergency_, is_emergency(means, lowest_hz, schedule_));
  if (is_in_emergency_ && !was_in_emergency &&
      now - emergency_index_ > ShedSchedule::standalone_count) {
    emergency_index_ = now;
  }
  const auto& disturbances = tracker.get_disturbances();
  const bool is_explained = !disturbances.empty() && disturbances.back().explanation;
  const bool is_first_round =
      !is_explained && !disturbances.empty() && !disturbances.back().round_index;
  if (!is_in_emergency_ ||
      !(is_first_round ||
        schedule_.threatens_minimum(lowest_hz, is_explained ? fall_hz_per_s / 2 : fall_hz_per_s))) {
    return 0;
  }
  // The window is valid only if its openings are small beside the imbalance.
  const double opened_mw = tracker.sum_automatic_mw(first - schedule_.jump_count);
  const double bound_mw = tracker.get_swing_model().bound_imbalance_mw(
      means, first, !disturbances.empty() && disturbances.back().is_inertia_known);
  const double sustained_share =
      std::min(1.0, 1.3 * measure_sustained_fall(means, schedule_.jump_count) / fall_hz_per_s);
  return opened_mw < bound_mw / 2 ? sustained_share * bound_mw - opened_mw : 0;
}

double ShedPolicy::size_recovery(const DeficitTracker& tracker, const Incident& incident) const {
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex now = means.get_newest_index();
  const SampleIndex first = now - recovery_window_count;
  if (now % emergency_window_count != 0 ||
      first < tracker.get_last_shed_index() + schedule_.jump_count) {
    return 0;
  }
  const SwingModel& model = tracker.get_swing_model();
  const auto& disturbances = tracker.get_disturbances();
  const double deviation_hz =
      means.find_median(&TracePoint::deviation_hz, now - emergency_window_count, now).value_or(0);
  const bool is_low = deviation_hz < 0.92 * (options_.steady_minimum_hz - options_.nominal_hz);
  // The power balance sizes a single step. Jumps that go on for longer than a fault are a ramp.
  const bool is_step = !disturbances.empty() && !disturbances.back().is_final &&
                       disturbances.back().last_index - disturbances.back().first_index <=
                           ShedSchedule::lasting_loss_count &&
                       (!disturbances.back().size || is_significant(*disturbances.back().size));
  if (is_step) {
    return 0;
  }
  // After a surplus, governors take frequency below the band and back by themselves.
  bool follows_surplus = false;
  for (SampleIndex index = now - ShedSchedule::incident_count; index < now;
       index += recovery_window_count) {
    follows_surplus |= means.find_median(&TracePoint::deviation_hz, index,
                                         index + emergency_window_count) > schedule_.surplus_hz;
  }
  RecoveryGoal goal{now + (follows_surplus ? settling_count : recovery_window_count)};
  const bool is_ramp =
      is_low && (incident.last == nullptr ||
                 now - disturbances.back().last_index < ShedSchedule::max_fault_count ||
                 model.bound_imbalance_mw(means, first) > incident.deficit_mw / 4);
  if (is_ramp || incident.last == nullptr) {
    return is_ramp ? ramp_share * model.compute_recovery_mw(means, first, goal) : 0;
  }
  const double earlier_mw = measure_earlier_mw(tracker, incident);
  goal = make_incident_goal(incident.last->first_index, now,
                            add_tolerance(incident.deficit_mw) + earlier_mw -
                                1.5 * incident.last->size->sigma_mw -
                                min_round_share * incident.deficit_mw / 2 - max_excess_mw / 2 -
                                tracker.sum_automatic_mw(incident.first->first_index));
  goal.margin_hz = std::min(tracker.get_trace().measure_spread_hz(), schedule_.surplus_hz) / 2;
  return model.compute_recovery_mw(means, first, goal);
}

void ShedPolicy::update_top_up(const DeficitTracker& tracker, const Incident& incident) {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  if (std::exchange(evaluated_index_, now) == now) {
    return;
  }
  if (const double mw = std::max(size_emergency(tracker), size_recovery(tracker, incident));
      mw > 0) {
    top_up_index_ = now;
    top_up_mw_ = mw;
  }
}

std::optional<wire::ShedRound> ShedPolicy::plan_round(const DeficitTracker& tracker,
                                                      const FleetLoad& load) {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  const Incident incident = sum_incident(tracker);
  standalone_mw_ = schedule_.get_standalone_mw(tracker.get_header().load_mw());
  update_top_up(tracker, incident);
  ShedRequest request = request_deficit(tracker, incident);
  // The first round's reach holds only if cut-off relays could see that round open.
  if (!request.is_first_round && incident.last != nullptr &&
      incident.last->shed_mw > ShedSchedule::cut_off_share * incident.last->size->mean_mw) {
    request.reach_rank = reach_rank_;
  }
  if (request.is_first_round && is_late(tracker, *incident.last)) {
    request.reach_rank = std::numeric_limits<std::uint32_t>::max();
  }
  std::optional<FleetLoad::Selection> selection = load.select_rank(request);
  if (request.is_first_round) {
    reach_rank_ = selection ? selection->reach_rank : std::nullopt;
  }
  const Disturbance* cause = incident.last;
  bool is_top_up =
      cause == nullptr || !cause->explanation || now - cause->last_index > signature_length;
  if (now - top_up_index_ < ShedSchedule::max_fault_count) {
    const double mw = top_up_mw_ - tracker.sum_automatic_mw(top_up_index_);
    const bool may_open = now - emergency_index_ <= schedule_.get_settling_count();
    const auto top_up = load.select_rank({mw, mw + max_excess_mw / 2, 1.3 * mw, may_open});
    if (top_up && (!selection || top_up->rank > selection->rank)) {
      selection = top_up;
      is_top_up = true;
      const auto& disturbances = tracker.get_disturbances();
      cause = disturbances.empty() || disturbances.back().is_final ? cause : &disturbances.back();
    }
  }
  if (!selection) {
    return std::nullopt;
  }
  const SampleIndex onset = cause == nullptr ? now : cause->first_index;
  wire::ShedRound round;
  round.set_rank(selection->rank);
  round.set_is_top_up(is_top_up);
  round.set_onset_ns(to_nanoseconds(to_sample_time(onset)));
  round.set_amount_mw(
      selection->expected_mw +
      tracker.sum_automatic_mw(incident.first == nullptr ? onset : incident.first->first_index));
  if (cause != nullptr && cause->explanation && cause->explanation->unit) {
    round.set_unit(*cause->explanation->unit);
  }
  if (incident.first != nullptr &&
      incident.first->size->mean_mw + bound_sigmas * incident.first->size->sigma_mw >=
          standalone_mw_ &&
      may_silent_relays_open(*incident.first, now + schedule_.get_settling_count())) {
    round.set_reserved_mw(
        ShedSchedule::cut_off_share *
        (incident.first->size->mean_mw + bound_sigmas * incident.first->size->sigma_mw));
  }
  return round;
}

}  // namespace zomara
