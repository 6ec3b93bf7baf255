#include "concentrator/incident/shed_policy.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// In an emergency there is little time to correct an under-shed either.
constexpr double emergency_sigmas = 2.5;

/// The rest is still beyond what cut-off relays open.
constexpr double unconfirmed_share = 0.17;

/// The power balance needs about this long to halve a wide error.
constexpr double correction_time_s = 1.2;

/// A smaller response of the governors, as a share of an urgent loss, swings within the steady
/// band.
constexpr double min_swing_share = 0.07;

/// A postponed cut begins this long before its deadline. Relays that have just failed are awaited
/// for 1 s, and a tenth of the breakers that are stuck are found a round at a time.
constexpr int completion_count = count_samples(2200ms);

/// Customers lose slightly less than the deficit on average.
constexpr double target_share = 0.99;

/// Exciters have usually reversed a fall of voltage above this.
constexpr double critical_voltage_pu = 0.9;

/// Whether the voltage is critical and still falls, after cut-off relays that act on schedule have
/// opened. Waiting for the others risks a collapse, which is worse than their over-shed.
bool is_synchronism_at_risk(const DeficitTracker& tracker, const Disturbance& loss) {
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex now = means.get_newest_index();
  const float voltage_pu = means.get_point(now).voltage_pu;
  return now - loss.last_index > signature_length && &loss == &tracker.get_disturbances().back() &&
         voltage_pu < critical_voltage_pu &&
         voltage_pu < means.get_point(now - emergency_window_count / 2).voltage_pu;
}

/// Every round and top-up passes here. With all that the incident has opened, it stays within the
/// tolerance of the sized deficit, or of the measured one.
std::optional<FleetLoad::Selection> select_within_evidence(ShedRequest request,
                                                           const DeficitTracker& tracker,
                                                           const NetDeficit& incident,
                                                           const FleetLoad& load) {
  if (incident.last != nullptr) {
    const double shed_mw = tracker.sum_automatic_mw(incident.onset_index);
    const double measured_mw = incident.measured
                                   ? incident.measured->mean_mw - shed_mw
                                   : tracker.measure_imbalance(emergency_window_count).total_mw;
    request.limit_mw =
        std::min(request.limit_mw,
                 std::max(add_tolerance(incident.deficit_mw) - incident.shed_mw, measured_mw));
  }
  return load.select_rank(request);
}

/// A feeder that is larger than the tolerance can leave no right amount. If frequency needs more,
/// it opens, unless its surplus would be unsafe.
std::optional<FleetLoad::Selection> select_oversized_feeder(const DeficitTracker& tracker,
                                                            const NetDeficit& incident,
                                                            const ShedSchedule& schedule,
                                                            const FleetLoad& load) {
  if (incident.last == nullptr || !(incident.last->is_final || incident.last->is_certain_trip()) ||
      !is_under_shed(incident.shed_mw, incident.deficit_mw)) {
    return std::nullopt;
  }
  const double inertia = tracker.get_swing_model().get_inertia(tracker.get_newest_index());
  return load.select_oversized_rank(
      tracker.get_covered_rank(), add_tolerance(incident.deficit_mw) - incident.shed_mw,
      incident.deficit_mw + schedule.get_safe_surplus_mw(inertia) - incident.shed_mw);
}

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

bool ShedPolicy::may_silent_relays_open(const DeficitTracker& tracker,
                                        const Disturbance& disturbance, SampleIndex now) const {
  return disturbance.size->mean_mw + disturbance.unobserved_mw >=
             schedule_.get_standalone_mw(tracker.get_header().load_mw()) / 2 &&
         now <= tracker.get_cut_off_deadline(disturbance);
}

/// Whether cut-off relays may take the network to be down before they see a round issued now.
bool ShedPolicy::is_late(const DeficitTracker& tracker, const Disturbance& disturbance) const {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  const double rocof_hz_per_s =
      disturbance.size->mean_mw / tracker.get_swing_model().get_inertia(now);
  return now - disturbance.first_index >
         schedule_.get_fleet_sample(rocof_hz_per_s, disturbance.is_tabled);
}

ShedRequest ShedPolicy::request_deficit(const DeficitTracker& tracker,
                                        const NetDeficit& incident) const {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  if (incident.last == nullptr || now > incident.get_shed_deadline()) {
    // Cut-off relays may have shed a held loss already.
    const auto& disturbances = tracker.get_disturbances();
    const auto first_open = std::ranges::find(disturbances, false, &Disturbance::is_final);
    return {.order_limit_mw =
                incident.held_mw - tracker.sum_automatic_mw(first_open == disturbances.end()
                                                                ? now
                                                                : first_open->first_index)};
  }
  const wire::TableHeader& header = tracker.get_header();
  const Disturbance& last = *incident.last;
  const double urgent_mw = schedule_.urgent_hz_per_s * tracker.get_swing_model().get_inertia(now);
  const double shed_mw = incident.shed_mw;
  // The nearer frequency is to its minimum, the less of an under-shed can wait for the next round.
  const double sigma_mw = std::sqrt(incident.open_variance);
  const double margin_hz =
      tracker.get_trace().get_sustained_deviation_hz() + options_.nominal_hz - options_.minimum_hz;
  const double tolerable_mw =
      tracker.get_swing_model().get_inertia(now) * margin_hz / correction_time_s;
  const bool is_at_risk = is_synchronism_at_risk(tracker, last) ||
                          (&last == &tracker.get_disturbances().back() &&
                           now - last.last_index < ShedSchedule::lasting_loss_count &&
                           is_voltage_collapsing(tracker, last));
  // After an outage the balance starts in a swing, so only the emergency rule may take a risk.
  const double sigmas =
      std::clamp(is_at_risk ? 0 : tolerable_mw / (sigma_mw + 1e-9) - 1,
                 last.is_outage && !last.is_tabled ? emergency_sigmas : 1.0,
                 last.size->mean_mw > urgent_mw ? emergency_sigmas : bound_sigmas);
  const double bound_mw = incident.deficit_mw - sigmas * sigma_mw;
  ShedRequest request{
      .target_mw = target_share * incident.deficit_mw -
                   header.reserve_credit() * header.dependable_reserve_mw() - shed_mw,
      .limit_mw = add_tolerance(bound_mw) - shed_mw,
      .order_limit_mw = add_tolerance(incident.deficit_mw) + incident.held_mw - shed_mw,
      .max_error_mw = add_tolerance(bound_mw) - bound_mw,
      .may_silent_relays_open = may_silent_relays_open(tracker, *incident.last, now) ||
                                may_silent_relays_open(tracker, *incident.first, now),
      .is_first_round = !incident.last->round_index};
  // Governors that have responded will overshoot and swing back, which a later shed damps.
  // If relays shed an outage's loss on their own schedule, the governors have responded little.
  const bool is_shed_by_relays = last.is_outage && last.is_final && !last.round_index &&
                                 shed_mw > ShedSchedule::cut_off_share * incident.deficit_mw;
  const double max_postponed_mw =
      is_at_risk || is_shed_by_relays ? 0 : unconfirmed_share * last.size->mean_mw;
  if (last.may_reverse && !last.is_certain_trip() &&
      now - last.first_index < ShedSchedule::lasting_loss_count) {
    request.target_mw -= max_postponed_mw;
  } else if (now < incident.get_shed_deadline() - completion_count &&
             last.governor_mw > urgent_mw * min_swing_share) {
    request.target_mw -= std::min(max_postponed_mw, last.governor_mw);
  }
  // A jump that has not been sized yet may be the return of an unexplained loss.
  const Trace& means = tracker.get_trace().get_means();
  const bool is_high =
      !last.round_index &&
      (last.may_reverse ||
       (last.follows_surplus && now - last.first_index >= ShedSchedule::lasting_loss_count)) &&
      means.get_point(now).deviation_hz > schedule_.surplus_hz / 2;
  const bool may_have_returned =
      !last.is_certain_trip() &&
      (is_high || (last.may_reverse && !tracker.get_disturbances().back().size));
  // Each round disturbs the trace, so small additions wait for the final size.
  const bool is_negligible =
      incident.open_variance > 0 && !request.is_first_round &&
      std::min(request.target_mw, request.limit_mw) < min_round_share * incident.deficit_mw;
  // It may also be the opening of breakers that nobody reads.
  const bool may_have_opened = last.unobserved_mw > 0 && !tracker.get_disturbances().back().size;
  if (may_have_returned || may_have_opened || is_negligible) {
    request.target_mw = 0;
  }
  return request;
}

std::optional<wire::ShedRound> ShedPolicy::plan_round(const DeficitTracker& tracker,
                                                      const FleetLoad& load) {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  const NetDeficit incident = sum_incident(tracker, schedule_);

  frequency_rules_.update_top_up(tracker, incident);
  ShedRequest request = request_deficit(tracker, incident);
  request.covered_rank = tracker.get_covered_rank();
  // The first round's reach holds only if cut-off relays could see that round open.
  if (!request.is_first_round && incident.last != nullptr &&
      incident.last->shed_mw > ShedSchedule::cut_off_share * incident.last->size->mean_mw) {
    request.reach_rank = reach_rank_;
  }
  late_reservation_.update_request(tracker, incident.last, load, request);
  if (request.is_first_round && is_late(tracker, *incident.last)) {
    request.reach_rank = std::numeric_limits<std::uint32_t>::max();
  }
  if (incident.last != nullptr && is_synchronism_at_risk(tracker, *incident.last)) {
    request.may_silent_relays_open = false;
  }
  std::optional<FleetLoad::Selection> selection =
      select_within_evidence(request, tracker, incident, load);
  if (request.is_first_round) {
    reach_rank_ = selection ? selection->reach_rank : std::nullopt;
  }
  const Disturbance* cause = incident.last;
  bool is_top_up = cause == nullptr || now - cause->last_index > signature_length;
  if (const auto top_up_request = frequency_rules_.request_top_up(tracker)) {
    auto top_up = select_within_evidence(*top_up_request, tracker, incident, load);
    if (!top_up && !selection && top_up_request->target_mw > 0 && !request.may_silent_relays_open) {
      top_up = select_oversized_feeder(tracker, incident, schedule_, load);
    }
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
  if (cause != nullptr && cause->is_unit_trip()) {
    round.set_unit(cause->location->units.front());
  }
  if (incident.first != nullptr &&
      incident.first->size->mean_mw + bound_sigmas * incident.first->size->sigma_mw >=
          schedule_.get_standalone_mw(tracker.get_header().load_mw()) &&
      (may_silent_relays_open(tracker, *incident.first, now + schedule_.get_settling_count()) ||
       (late_reservation_.is_active() && incident.first == incident.last))) {
    round.set_reserved_mw(
        ShedSchedule::cut_off_share *
        (incident.first->size->mean_mw + bound_sigmas * incident.first->size->sigma_mw));
  }
  return round;
}

}  // namespace zomara
