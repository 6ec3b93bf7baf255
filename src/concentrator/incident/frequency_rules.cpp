#include "concentrator/incident/frequency_rules.hpp"

#include <algorithm>

#include "concentrator/incident/shard_roster.hpp"

namespace zomara {
namespace {

constexpr int ramp_window_count = count_samples(400ms);
constexpr int long_window_count = 3 * ramp_window_count;
constexpr int recovery_window_count = count_samples(1s);
constexpr int evaluation_period_count = count_samples(200ms);

/// Frequency that has recovered can swing back within this time.
constexpr int swing_count = count_samples(6s);

/// To keep a frequency limit, a risk of 1 in 10 of an over-shed is accepted.
constexpr double spare_sigmas = 1.3;

/// After a step is shed, line losses and voltage can leave this share of it as imbalance.
constexpr double max_remainder_share = 0.25;

/// From a sample until the openings that it causes have stopped the fall at every bus.
constexpr double replacement_time_s = 0.3;

/// The share of the allowed fall up to which an emergency waits for silent relays.
constexpr double max_wait_share = 0.85;

/// Units trip at about this many times the allowed fall. A fall is extrapolated for this long.
constexpr double collapse_fall_ratio = 2;
constexpr double collapse_horizon_s = 0.5;

/// Exciters reverse a higher mean voltage within seconds, and the load that it adds ends with it.
constexpr double max_lasting_voltage_pu = 1.1;

double compute_remainder_mw(const DeficitTracker& tracker) {
  return max_remainder_share * tracker.find_largest_step_mw();
}

bool is_undersized(const NetDeficit& incident) {
  return incident.measured && !incident.is_clean_step() &&
         incident.measured->mean_mw - bound_sigmas * incident.measured->sigma_mw >
             add_tolerance(incident.deficit_mw);
}

/// How much more can open within the tolerance.
double compute_spare_mw(const DeficitTracker& tracker, const NetDeficit& incident) {
  double limit_mw = add_tolerance(incident.deficit_mw - incident.added_mw) -
                    spare_sigmas * std::sqrt(incident.size_variance);
  // The steps of a ramp are too small to be sized, but the course of frequency shows their sum.
  // A growth within the error of that measurement is no evidence against sizes that it has upheld.
  if (incident.measured && incident.last->growth_mw > tracker.get_resolution_mw() / 2 &&
      (incident.added_mw > 0 || incident.last->growth_mw > incident.measured->sigma_mw)) {
    limit_mw = std::max(limit_mw, add_tolerance(incident.measured->mean_mw) -
                                      spare_sigmas * incident.measured->sigma_mw);
  }
  return limit_mw - max_excess_mw / 2 - tracker.sum_automatic_mw(incident.first->first_index);
}

}  // namespace

double FrequencyRules::size_emergency(const DeficitTracker& tracker, const NetDeficit& incident) {
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex now = means.get_newest_index();
  const bool was_in_emergency =
      std::exchange(is_in_emergency_, is_past_hold(tracker.get_trace(), schedule_));
  if (!is_in_emergency_) {
    can_wait_for_silent_relays_ = false;
    return 0;
  }
  if (!was_in_emergency && now - emergency_index_ > ShedSchedule::standalone_count) {
    emergency_index_ = now;
  }
  const auto& disturbances = tracker.get_disturbances();
  // The jumps of a fault, and of a loss inside it, can add up to what looks like a fall.
  if (!disturbances.empty() &&
      tracker.get_trace().get_sustained_deviation_hz() > -1.5 * schedule_.hold_fall_hz &&
      now < disturbances.back().last_index + 2 * schedule_.jump_count &&
      means.get_point(disturbances.back().get_before_index()).deviation_hz >
          -schedule_.hold_fall_hz / 2) {
    return 0;
  }
  const bool is_sized = incident.last != nullptr && incident.last == &disturbances.back() &&
                        incident.last->is_confirmed && incident.last->growth_mw == 0 &&
                        !is_undersized(incident);
  const bool has_round = now - tracker.get_last_shed_index() < ShedSchedule::standalone_count;
  const Imbalance imbalance =
      tracker.measure_imbalance(has_round ? ramp_window_count : emergency_window_count);
  const SwingModel& model = tracker.get_swing_model();
  const double inertia = model.get_inertia(now);
  if (tracker.is_near_resistive_fault() &&
      !is_nadir_at_risk(tracker.get_trace().get_lowest_deviation_hz(),
                        imbalance.inertial_mw / inertia, replacement_time_s,
                        options_.minimum_hz - options_.nominal_hz)) {
    return 0;
  }
  // Governors that have backed off for a drop of load have the reserve for its return.
  const bool is_returned_load = imbalance.total_mw < 1.3 * sum_returned_load_mw(tracker);
  if (imbalance.inertial_mw <= 0 ||
      ((has_round || is_returned_load) &&
       !schedule_.threatens_minimum(tracker.get_trace().get_lowest_deviation_hz(),
                                    imbalance.inertial_mw / inertia * (is_sized ? 0.5 : 1)))) {
    return 0;
  }
  // Silent relays may be cut off and about to open, so they are replaced only at the last moment.
  const double forecast_hz = tracker.get_trace().get_lowest_deviation_hz() -
                             replacement_time_s * imbalance.inertial_mw / inertia;
  can_wait_for_silent_relays_ =
      incident.last != nullptr &&
      now <= std::max(tracker.get_cut_off_deadline(*incident.first),
                      tracker.get_cut_off_deadline(*incident.last)) &&
      forecast_hz > max_wait_share * (options_.minimum_hz - options_.nominal_hz);
  if (is_sized) {
    // After most of the inertia has tripped, a surplus within the tolerance trips the rest on
    // over-frequency. It is accepted only against a collapse by under-frequency.
    const bool is_collapsing =
        means.get_point(now).voltage_pu <= max_lasting_voltage_pu &&
        tracker.get_trace().get_lowest_deviation_hz() -
                collapse_horizon_s * imbalance.inertial_mw / inertia <
            collapse_fall_ratio * (options_.minimum_hz - options_.nominal_hz);
    return std::min({imbalance.inertial_mw, compute_spare_mw(tracker, incident),
                     is_collapsing ? imbalance.inertial_mw
                                   : incident.deficit_mw + schedule_.get_safe_surplus_mw(inertia) -
                                         incident.shed_mw});
  }
  // An unidentified loss may have removed the largest unit's inertia.
  const double lost_share =
      std::min(0.5, model.get_largest_unit_inertia(model.get_load_mw()) / inertia);
  return std::min({ramp_share * imbalance.total_mw,
                   imbalance.total_mw - lost_share * imbalance.fall_mw,
                   model.get_largest_rating_mw()}) -
         (has_round ? compute_remainder_mw(tracker) : 0);
}

double FrequencyRules::size_ramp(const DeficitTracker& tracker, const NetDeficit& incident) const {
  const SampleIndex now = tracker.get_newest_index();
  const auto& disturbances = tracker.get_disturbances();
  if (now % (evaluation_period_count / 2) != 0 || !tracker.is_frequency_low() ||
      incident.held_mw > 0 || tracker.is_near_resistive_fault()) {
    return 0;
  }

  // A resistive fault draws its power for a part of the longer window.
  const double fault_mw = ramp_share * ShedSchedule::max_fault_count / long_window_count *
                          tracker.measure_fault_swing_mva(now - long_window_count);
  double allowance_mw = compute_remainder_mw(tracker) + sum_returned_load_mw(tracker) + fault_mw;
  for (const Disturbance& item : disturbances) {
    // A jump that began at a normal frequency may be a fault, and is sized first.
    if ((!item.size || item.may_reverse) &&
        now - item.first_index < ShedSchedule::lasting_loss_count + ramp_window_count &&
        !(tracker.get_trace().get_means().get_point(item.get_before_index()).deviation_hz <
          -schedule_.surplus_hz)) {
      return 0;
    }
  }
  if (incident.first != nullptr) {
    allowance_mw += std::max(
        0.0, incident.confirmed_mw - tracker.sum_automatic_mw(incident.first->first_index));
  }
  // A swing or a forced oscillation does not last for the longer window.
  const double mw = std::min(
      ramp_share * tracker.measure_imbalance(ramp_window_count).total_mw - allowance_mw,
      2 * (ramp_share * tracker.measure_imbalance(long_window_count).total_mw - allowance_mw) -
          tracker.get_resolution_mw());
  return mw > tracker.get_resolution_mw() / 2
             ? std::min(mw, tracker.get_swing_model().get_largest_rating_mw() / 2)
             : 0;
}

double FrequencyRules::size_recovery(const DeficitTracker& tracker,
                                     const NetDeficit& incident) const {
  const Trace& means = tracker.get_trace().get_means();
  const SampleIndex now = means.get_newest_index();
  const SampleIndex first = now - recovery_window_count;
  if (incident.last == nullptr || !incident.last->is_final || now > incident.get_shed_deadline() ||
      now % evaluation_period_count != 0 ||
      first < tracker.get_last_shed_index() + schedule_.jump_count) {
    return 0;
  }
  // Generation that has returned leaves the governors swinging, and any amount up to its loss is
  // within the promise.
  const double returned_mw = std::min(incident.returned_mw / 2, 2 * tracker.get_resolution_mw());
  RecoveryGoal goal =
      make_incident_goal(incident.last->first_index, now,
                         compute_spare_mw(tracker, incident) + returned_mw +
                             std::max(measure_earlier_mw(tracker, *incident.first, options_),
                                      measure_earlier_mw(tracker, *incident.last, options_)));
  goal.last_shed_index = incident.get_shed_deadline() - evaluation_period_count;
  goal.horizon = goal.deadline + swing_count;
  goal.margin_hz = std::min(tracker.get_trace().measure_spread_hz(), schedule_.surplus_hz) / 2;
  const double mw = tracker.get_swing_model().compute_recovery_mw(means, first, goal);
  // The postponed part of the cut must open anyway, and damps the swing best now.
  return mw > 0 ? std::max(mw, std::min(*goal.max_mw, incident.deficit_mw - incident.shed_mw)) : mw;
}

/// It begins before the evaluation, because an opening can be reported after a later sample.
double FrequencyRules::sum_shed_mw(const DeficitTracker& tracker) const {
  return tracker.sum_automatic_mw(top_up_index_ - listed_opening_count);
}

void FrequencyRules::update_top_up(const DeficitTracker& tracker, const NetDeficit& incident) {
  const SampleIndex now = tracker.get_newest_index();
  if (std::exchange(evaluated_index_, now) == now) {
    return;
  }
  const double recovery_mw = size_recovery(tracker, incident);
  if (const double mw =
          std::max({size_emergency(tracker, incident), size_ramp(tracker, incident), recovery_mw});
      mw > 0) {
    top_up_index_ = now;
    expiry_index_ = now + ShedSchedule::max_fault_count - 1;
    if (mw == recovery_mw) {
      expiry_index_ = std::min(expiry_index_, incident.get_shed_deadline());
    }
    target_mw_ = mw + sum_shed_mw(tracker);
  }
}

std::optional<ShedRequest> FrequencyRules::request_top_up(const DeficitTracker& tracker) const {
  const SampleIndex now = tracker.get_newest_index();
  if (now > expiry_index_) {
    return std::nullopt;
  }
  const double mw = target_mw_ - sum_shed_mw(tracker);
  return ShedRequest{
      .target_mw = mw,
      .limit_mw = mw + max_excess_mw / 2,
      .order_limit_mw = 1.3 * mw,
      .covered_rank = tracker.get_covered_rank(),
      .may_silent_relays_open =
          can_wait_for_silent_relays_ || now - emergency_index_ <= schedule_.get_settling_count()};
}

}  // namespace zomara
