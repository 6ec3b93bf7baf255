#include "relay/local/top_up_rules.hpp"

#include "model/signatures/cut_off_contract.hpp"
#include "relay/local/power_balance.hpp"
#include "relay/local/remainder.hpp"

namespace zomara {
namespace {

/// After a shed the exciters overshoot, which adds this share of it to the first check.
constexpr double overshoot_share = 0.07;

/// The error of that correction, and of a later check or a table, as shares of the loss.
constexpr double first_check_sigma = overshoot_share / 2;
constexpr double later_check_sigma = 0.02;

/// A swing leaves an error of this RoCoF in a check, for each Hz of its amplitude.
constexpr double swing_error_per_s = 0.65;

/// A fleet that works leaves at most the tolerance of 10%, and a check measures that to 3%.
constexpr double max_fleet_remainder_share = 0.13;

/// Half of the tolerance may be spent to keep frequency in the steady band. The rest is for
/// the error of the remainder.
constexpr double recovery_excess_share = 0.05;

/// The band applies to every bus, and the worst swings about this many times as far as most.
constexpr double worst_swing_ratio = 1.5;

/// One bus's RoCoF can exceed the grid's by a third, and a top-up opens a random sample of feeders,
/// so each sheds this share of its measurement.
constexpr double measured_share = 0.75;

// With no explanation of the loss, an exact shed leaves about this share as an imbalance, because
// power travels further. The relief of one bus has this weight against its own local error.
constexpr double unexplained_imbalance_share = 0.05;
constexpr double relief_weight = 0.3;

/// The progress of the shed for the last loss, by the samples from `first`.
ShedProgress measure_progress(const RuleContext& context, SampleIndex first, bool is_first_check) {
  const LocalIncident& incident = context.incident;
  const LocalLoss& loss = incident.loss;
  // A surplus before the incident is no part of the deficit, unless it was load that had dropped.
  const SampleIndex before = incident.start_index - ShedSchedule::max_fault_count;
  const double baseline_mw =
      !incident.has_acted() || loss.dropped_mw > 0
          ? 0
          : std::min(context.measure_imbalance_mw(before - check_count, before),
                     ShedSchedule::wander_share * context.header.load_mw());

  // Anything from none to all of the cheaper ranks may share a change of this feeder's load.
  const double load_change = (context.inputs.load_ratio - 1) / 2;
  const double open_ratio = (1 - context.failed_share) * (1 + load_change);
  const double total_mw = open_ratio * incident.position_mw;
  const double open_mw = total_mw - open_ratio * loss.earlier_mw;
  const double feeder_mw = context.get_feeder_mw();
  // The errors of whole feeders, of the table, and of which and how many relays have failed.
  const double failed_mw = context.failed_share * incident.position_mw;
  const double open_sigma_mw =
      std::sqrt(feeder_mw * (feeder_mw / 3 + failed_mw) + std::pow(failed_mw / 3, 2) +
                std::pow(load_change * total_mw, 2) +
                std::pow(later_check_sigma * (total_mw + loss.earlier_mw), 2));
  double measured_mw = context.measure_imbalance_mw(first, context.now) - baseline_mw;
  if (loss.belief.explanations.empty() && incident.position_mw > 0) {
    measured_mw = context.get_closed_mw() *
                      (compute_generation_share(context, measured_mw) +
                       relief_weight * measure_relief_share(context, incident.start_index, first,
                                                            context.now)) -
                  unexplained_imbalance_share * open_mw;
  }
  return {{open_mw, open_sigma_mw},
          loss.sized_mw,
          {measured_mw - (is_first_check ? overshoot_share * open_mw : 0),
           swing_error_per_s * context.bus.measure_swing_hz(first, context.now) *
               incident.model.get_inertia(context.now)},
          is_first_check ? first_check_sigma : later_check_sigma,
          context.failed_share > 0 ? 0 : 1 - min_certainty};
}

/// Whether the remainder is more than a fleet that works would have left.
bool shows_missed_shed(const RuleContext& context, double remainder_mw, double size_mw) {
  const double unshed_mw = context.schedule.get_unshed_mw(context.header.load_mw());
  if (context.incident.position_mw > 0) {
    return remainder_mw > std::max(max_fleet_remainder_share * size_mw, unshed_mw / 2);
  }
  // An oscillation leaves no imbalance in two checks in a row, and its median is in the steady
  // band.
  const SampleIndex last = context.now - check_count;
  const double median_hz =
      context.bus.get_trace().find_median(&TracePoint::deviation_hz, last, context.now).value_or(0);
  return remainder_mw > std::max(max_fleet_remainder_share * size_mw, unshed_mw) &&
         (median_hz < -context.schedule.low_fall_hz ||
          (context.incident.loss.belief.evidence > lasting_evidence &&
           context.measure_imbalance_mw(last - check_count, last) > unshed_mw));
}

/// Checks keep the phase of the last loss that the relay has sized. If the newest disturbance is a
/// further loss, a fleet replaces the relay after that one's deadline, and its openings show later.
bool may_fleet_be_replacing(const RuleContext& context) {
  const SampleIndex age = context.now - context.bus.get_disturbance().onset_index + 1;
  return age > CutOffContract::held_count && age <= check_count + CutOffContract::overdue_count;
}

}  // namespace

std::optional<RuleResult> apply_top_up_rule(const RuleContext& context) {
  const auto& [incident, now] = std::tie(context.incident, context.now);
  const LocalLoss& loss = incident.loss;
  const bool is_first = now - loss.onset_index < check_count;
  const SampleIndex first = std::max(now - check_count + context.schedule.get_settling_count(),
                                     context.get_settled_index());
  // A fleet replaces silent relays within the first check.
  if (incident.state == LocalState::idle || (now - loss.onset_index + 1) % check_count != 0 ||
      now - first < check_count * 4 / 7 || (is_first && incident.state != LocalState::standalone)) {
    return std::nullopt;
  }
  if (incident.state == LocalState::following && may_fleet_be_replacing(context)) {
    return std::nullopt;
  }
  // The window would count load that others have opened since, unless its taper hides that.
  if (context.bus.find_shed_jump(first + check_count / 7)) {
    return std::nullopt;
  }
  const ShedProgress progress = measure_progress(context, first, is_first);
  const double measured_mw = progress.measured.mean_mw;
  const double remainder_mw = estimate_remainder_mw(loss.belief, progress);
  const double open_ratio = (1 - context.failed_share) * context.inputs.load_ratio;
  const double size_mw = std::max(open_ratio * incident.position_mw + measured_mw,
                                  loss.belief.compute_quantile_mw(0.5));
  RuleResult result{
      .has_missed_shed = shows_missed_shed(context, std::min(measured_mw, remainder_mw), size_mw),
      .exact_position_mw = incident.position_mw + remainder_mw / open_ratio};
  if (remainder_mw < min_step_share * size_mw) {
    return result;
  }
  const bool is_last = now + check_count - loss.onset_index > ShedSchedule::incident_count;
  const double position_mw = std::lerp(incident.position_mw, *result.exact_position_mw,
                                       is_last ? min_certainty : measured_share);
  if (result.has_missed_shed || incident.state == LocalState::standalone) {
    result.position_mw = position_mw;
  } else if (incident.has_acted() && measured_mw > 2 * min_step_share * size_mw) {
    // An opening that is certainly inside the loss is in order whether or not a fleet works.
    const double ordered_mw =
        (1 - min_step_share) * loss.belief.compute_quantile_mw(1 - min_certainty);
    result.position_mw = std::min(position_mw, loss.earlier_mw + ordered_mw);
  }
  return result;
}

std::optional<RuleResult> apply_recovery_rule(const RuleContext& context) {
  const LocalIncident& incident = context.incident;
  const SampleIndex now = context.now;
  const SampleIndex first = now - check_count * 5 / 7;
  if (incident.state != LocalState::standalone || now % CutOffContract::overdue_count != 0 ||
      now - incident.loss.onset_index < SampleIndex{3} * check_count ||
      first < context.get_settled_index()) {
    return std::nullopt;
  }
  const double room_mw =
      (1 + recovery_excess_share) * incident.loss.exact_position_mw - incident.position_mw;
  RecoveryGoal goal = make_incident_goal(incident.loss.onset_index, now, room_mw);
  goal.margin_hz += worst_swing_ratio * context.bus.measure_swing_hz(now - check_count, now);
  const double mw = incident.model.compute_recovery_mw(context.bus.get_trace(), first, goal);
  return RuleResult{LocalRule::recovery, incident.position_mw + mw};
}

}  // namespace zomara
