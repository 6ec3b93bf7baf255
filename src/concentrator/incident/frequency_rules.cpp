#include "concentrator/incident/frequency_rules.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr int emergency_window_count = count_samples(200ms);
constexpr int recovery_window_count = count_samples(1s);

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

}  // namespace

double FrequencyRules::size_emergency(const DeficitTracker& tracker) {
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

double FrequencyRules::size_recovery(const DeficitTracker& tracker,
                                     const NetDeficit& incident) const {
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
  const double earlier_mw = measure_earlier_mw(tracker, incident, options_);
  goal = make_incident_goal(incident.last->first_index, now,
                            add_tolerance(incident.deficit_mw) + earlier_mw -
                                1.5 * incident.last->size->sigma_mw -
                                min_round_share * incident.deficit_mw / 2 - max_excess_mw / 2 -
                                tracker.sum_automatic_mw(incident.first->first_index));
  goal.margin_hz = std::min(tracker.get_trace().measure_spread_hz(), schedule_.surplus_hz) / 2;
  return model.compute_recovery_mw(means, first, goal);
}

void FrequencyRules::update_top_up(const DeficitTracker& tracker, const NetDeficit& incident) {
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

std::optional<ShedRequest> FrequencyRules::request_top_up(const DeficitTracker& tracker) const {
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  if (now - top_up_index_ >= ShedSchedule::max_fault_count) {
    return std::nullopt;
  }
  const double mw = top_up_mw_ - tracker.sum_automatic_mw(top_up_index_);
  return ShedRequest{
      .target_mw = mw,
      .limit_mw = mw + max_excess_mw / 2,
      .order_limit_mw = 1.3 * mw,
      .may_silent_relays_open = now - emergency_index_ <= schedule_.get_settling_count()};
}

}  // namespace zomara
