#include "concentrator/incident/shed_policy.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr double min_loss_mw = ShedSchedule::min_loss_mw;

/// In an emergency there is little time to correct an under-shed either.
constexpr double emergency_sigmas = 2.5;

/// The rest is still beyond what cut-off relays open.
constexpr double unconfirmed_share = 0.17;

/// Customers lose slightly less than the deficit on average.
constexpr double target_share = 0.99;

}  // namespace

bool ShedPolicy::is_disturbed(const DeficitTracker& tracker) const {
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex now = means.get_newest_index();
  const auto& disturbances = tracker.get_disturbances();
  return (!disturbances.empty() && !disturbances.back().is_final) ||
         now - tracker.get_last_shed_index() < ShedSchedule::incident_count ||
         sum_incident(tracker, schedule_).last != nullptr ||
         means.get_point(now).deviation_hz < (options_.steady_minimum_hz - options_.nominal_hz) / 2;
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

ShedRequest ShedPolicy::request_deficit(const DeficitTracker& tracker,
                                        const NetDeficit& incident) const {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  if (incident.last == nullptr || now - incident.last->last_index > settling_count) {
    return {.order_limit_mw = incident.held_mw};
  }
  const wire::TableHeader& header = tracker.get_header();
  const Disturbance& last = *incident.last;
  const double urgent_mw = schedule_.urgent_hz_per_s * tracker.get_swing_model().get_inertia(now);
  const double shed_mw =
      tracker.sum_automatic_mw(incident.first->first_index) -
      std::max(0.0, ramp_share * measure_earlier_mw(tracker, incident, options_) - min_loss_mw / 2);
  const double bound_mw =
      incident.deficit_mw -
      (frequency_rules_.is_in_emergency() || (last.explanation && last.size->mean_mw > urgent_mw)
           ? emergency_sigmas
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
  if (!request.may_silent_relays_open && !last.balance && !frequency_rules_.is_in_emergency()) {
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

std::optional<wire::ShedRound> ShedPolicy::plan_round(const DeficitTracker& tracker,
                                                      const FleetLoad& load) {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  const NetDeficit incident = sum_incident(tracker, schedule_);
  standalone_mw_ = schedule_.get_standalone_mw(tracker.get_header().load_mw());
  frequency_rules_.update_top_up(tracker, incident);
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
  if (const auto top_up_request = frequency_rules_.request_top_up(tracker)) {
    const auto top_up = load.select_rank(*top_up_request);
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
