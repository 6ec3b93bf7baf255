#include "relay/local/top_up_rules.hpp"

#include "model/signatures/cut_off_contract.hpp"
#include "relay/local/remainder.hpp"

namespace zomara {
namespace {

/// After a shed the exciters overshoot, which adds this share of it to the first check.
constexpr double overshoot_share = 0.07;

// Swings leave this error, as a share of the loss, in the first check and in later ones.
constexpr double first_check_sigma = 0.06;
constexpr double later_check_sigma = 0.02;

/// A fleet that works leaves at most the tolerance of 10%, and a check measures that to 3%.
constexpr double max_fleet_remainder_share = 0.13;

/// A smaller remainder is further from the edge of the tolerance than a top-up's own error.
constexpr double min_top_up_share = 0.035;

/// Half of the tolerance may be spent to keep frequency in the steady band.
constexpr double max_recovery_share = 0.05;

/// The share of the position that is open.
double get_open_ratio(const RuleContext& context) {
  return (1 - context.failed_share) * context.inputs.load_ratio;
}

/// The progress of the shed for the last loss, by the samples from `first`.
ShedProgress measure_progress(const RuleContext& context, SampleIndex first, bool is_first_check) {
  const LocalIncident& incident = context.incident;
  const LocalLoss& loss = incident.loss;
  // A surplus before the incident is no part of the deficit, unless it was load that had dropped.
  const double load_mw = context.header.load_mw();
  const SampleIndex before = incident.start_index - ShedSchedule::max_fault_count;
  const double baseline_mw =
      !incident.has_acted() || loss.dropped_mw > 0
          ? 0
          : std::min(context.measure_imbalance_mw(before - check_count, before),
                     wander_share * load_mw);

  const double total_mw = get_open_ratio(context) * incident.position_mw;
  const double open_mw = total_mw - get_open_ratio(context) * loss.earlier_mw;
  const double feeder_mw = load_mw / std::max(context.header.feeder_count(), 1U);
  // The errors of whole feeders, of the table, and of which and how many relays have failed.
  const double failed_mw = context.failed_share * incident.position_mw;
  const double open_sigma_mw =
      std::sqrt(feeder_mw * (feeder_mw / 3 + failed_mw) + std::pow(failed_mw / 3, 2) +
                std::pow(later_check_sigma * (total_mw + loss.earlier_mw), 2));
  return {{open_mw, open_sigma_mw},
          loss.sized_mw,
          context.measure_imbalance_mw(first, context.now) - baseline_mw -
              (is_first_check ? overshoot_share * open_mw : 0),
          is_first_check ? first_check_sigma : later_check_sigma};
}

}  // namespace

std::optional<RuleResult> apply_top_up_rule(const RuleContext& context) {
  const auto& [schedule, incident, now] = std::tie(context.schedule, context.incident, context.now);
  const LocalLoss& loss = incident.loss;
  const bool is_first = now - loss.onset_index < check_count;
  const SampleIndex first =
      std::max(now - check_count, context.step_index) + schedule.get_settling_count();
  // A fleet replaces silent relays within the first check.
  if (incident.state == LocalState::idle || (now - loss.onset_index + 1) % check_count != 0 ||
      now - first < check_count * 4 / 7 || (is_first && incident.state != LocalState::standalone)) {
    return std::nullopt;
  }
  const ShedProgress progress = measure_progress(context, first, is_first);
  const double remainder_mw = estimate_remainder_mw(loss.belief, progress);
  const double total_mw = get_open_ratio(context) * incident.position_mw;
  const double size_mw =
      std::max(total_mw + progress.measured_mw, loss.belief.compute_quantile_mw(0.5));
  const bool is_confirmed =
      loss.belief.evidence > lasting_evidence || total_mw > 0 || context.bus.get_low_count() > 0;
  const double unshed_mw = schedule.get_unshed_mw(context.header.load_mw());
  RuleResult result{.has_missed_shed =
                        is_confirmed && std::min(progress.measured_mw, remainder_mw) >
                                            std::max(max_fleet_remainder_share * size_mw,
                                                     unshed_mw / (total_mw > 0 ? 2 : 1))};
  if (remainder_mw < min_top_up_share * size_mw) {
    return std::nullopt;
  }
  const bool is_last = now + check_count - loss.onset_index > ShedSchedule::incident_count;
  result.position_mw = incident.position_mw + (is_last ? min_certainty : measured_share) *
                                                  remainder_mw / get_open_ratio(context);
  if (result.has_missed_shed || incident.state == LocalState::standalone) {
    return result;
  }
  // An opening that is certainly inside the loss is in order whether or not a fleet works.
  result.position_mw = std::min(
      result.position_mw, loss.earlier_mw + (1 - min_top_up_share) *
                                                loss.belief.compute_quantile_mw(1 - min_certainty));
  return incident.has_acted() && progress.measured_mw > 2 * min_top_up_share * size_mw
             ? std::optional(result)
             : std::nullopt;
}

std::optional<RuleResult> apply_recovery_rule(const RuleContext& context) {
  const LocalIncident& incident = context.incident;
  const SampleIndex now = context.now;
  const SampleIndex first = now - check_count * 5 / 7;
  if (incident.state != LocalState::standalone || now % CutOffContract::overdue_count != 0 ||
      now - incident.loss.onset_index < SampleIndex{3} * check_count ||
      first < context.step_index + context.schedule.get_settling_count()) {
    return std::nullopt;
  }
  const double room_mw = max_recovery_share * incident.position_mw - incident.recovery_mw;
  const double mw = incident.model.compute_recovery_mw(
      context.bus.get_trace(), first, make_incident_goal(incident.loss.onset_index, now, room_mw));
  return RuleResult{LocalRule::recovery, incident.position_mw + mw};
}

}  // namespace zomara
