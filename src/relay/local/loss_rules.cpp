#include "relay/local/loss_rules.hpp"

#include "model/signatures/cut_off_contract.hpp"

namespace zomara {
namespace {

using Contract = CutOffContract;

/// The logarithm of the odds of a loss from which a relay opens although a shed or a swing hides
/// the fall of frequency.
constexpr double answered_evidence = 9;

/// An opening in the substation is worth this much, so it confirms no disturbance that is likelier
/// to be something else. A low frequency at the end of the hold is worth twice that.
constexpr double support_evidence = answered_evidence;

/// That frequency is this many times as far from nominal as the edge of the steady band.
constexpr double low_fall_ratio = 1.25;

/// A fleet that works sheds at least this share of a loss at once, unless it reserves all of it.
constexpr double min_shed_share = 0.25;

/// Half way from the promised 60% of a loss to the reach, which leaves a fifth of error either way.
constexpr double own_share = 0.72;

/// The risk of an opening that is in order: the fleet may have replaced the relay already.
constexpr double opening_risk = 0.01;

/// One bus sizes a loss to about this share, so each limit on the size is that much lower.
constexpr double size_error_share = 0.09;

/// An over-shed is final and an under-shed is not, so the whole amount is this quantile.
constexpr double whole_quantile = 0.35;

/// The whole amount allows for this share of the failed relays, so it is in tolerance with none.
constexpr double replaced_share = 0.65;

/// The position at which staying closed and opening are equally likely to break a promise. Only a
/// loss from `min_loss_mw` requires an opening.
double compute_share_mw(const LossBelief& belief, double min_loss_mw) {
  return belief.find_boundary_mw([&](double mw) {
    return 1 - belief.compute_probability_below(std::max(mw / own_share, min_loss_mw)) >
           opening_risk + belief.compute_probability_below(mw / Contract::reach_share);
  });
}

/// The candidate's evidence, with that of the substation's breakers and of a lasting low frequency.
double sum_evidence(const RuleContext& context) {
  const LossCandidate& candidate = *context.candidate;
  // The relay's own step may have caused either.
  if (context.incident.position_mw > 0) {
    return candidate.belief.evidence;
  }
  const SampleIndex onset = candidate.get_onset_index();
  // No fault that the grid rides through leaves frequency that low for so long.
  const bool is_low = context.now - onset + 1 >= Contract::held_count &&
                      context.bus.get_low_count() > Contract::overdue_count &&
                      context.bus.get_level_hz() < -low_fall_ratio * context.schedule.low_fall_hz;
  return candidate.belief.evidence +
         support_evidence * (int{context.inputs.opening_index > onset} + 2 * int{is_low});
}

/// The rate at which the candidate lowers frequency with nothing shed.
double predict_fall_hz_per_s(const RuleContext& context) {
  return context.candidate->belief.compute_mean([&](const LossExplanation& loss) {
    SwingModel model = context.incident.model;
    if (loss.unit && *loss.unit < model.get_unit_count()) {
      model.set_trip(*loss.unit, context.now);
    }
    return loss.get_mw() / model.get_inertia(context.now);
  });
}

std::optional<LocalRule> select_rule(const RuleContext& context) {
  const auto& [bus, schedule, now] = std::tie(context.bus, context.schedule, context.now);
  const LossCandidate& candidate = *context.candidate;
  const LossBelief& belief = candidate.belief;
  const SampleIndex onset = candidate.get_onset_index();
  const SampleIndex age = now - onset + 1;
  const bool is_further_loss = context.incident.is_further_loss(onset);
  const bool is_hidden = belief.compute_mean(&LossExplanation::is_hidden) > 0.5;
  const double evidence = sum_evidence(context);
  // A fault or a reclosing can imitate any size, so only frequency confirms a loss that no known
  // generation explains.
  if (evidence < (is_further_loss ? answered_evidence : lasting_evidence) ||
      (is_hidden && bus.get_low_count() == 0)) {
    return std::nullopt;
  }
  const double fall_hz_per_s = predict_fall_hz_per_s(context);
  const double level_hz = bus.get_level_hz();
  const bool is_critical =
      level_hz - fall_hz_per_s * lead_s < -critical_fall_ratio * schedule.hold_fall_hz;
  const double unshed = belief.compute_mean(
      [](const LossExplanation& loss) { return loss.shed_share < min_shed_share; });

  // The fleet has shed, or keeps no schedule for so small a loss.
  if (unshed <= min_certainty ||
      belief.compute_probability_below((1 - 2 * size_error_share) * context.get_standalone_mw()) >
          0.5) {
    const bool is_partial = unshed < 0.5 &&
                            age > Contract::overdue_count + schedule.get_settling_count() &&
                            belief.compute_mean(&LossExplanation::shed_share) < 0.5;
    // A further loss needs no share, and the openings of other relays can imitate one.
    return evidence > answered_evidence && !is_further_loss && !is_hidden &&
                   (!candidate.is_filtered || is_critical || is_partial)
               ? std::optional(LocalRule::share)
               : std::nullopt;
  }
  const auto is_lasting = [&] {
    return context.candidate->is_filtered ||
           context.measure_imbalance_mw(context.now - Contract::overdue_count, context.now) >
               belief.compute_mean(&LossExplanation::get_mw) / 2;
  };
  const double age_s = to_seconds(age * sample_period);
  const bool is_overdue =
      belief.compute_mean(&LossExplanation::has_fault) > 0.5
          ? is_critical
          : (age >= Contract::overdue_count || (age >= Contract::urgent_overdue_count &&
                                                fall_hz_per_s * age_s > schedule.hold_fall_hz)) &&
                bus.find_level_hz(onset - 1) - level_hz >
                    min_fall_share * fall_hz_per_s *
                        to_seconds((age - schedule.jump_count) * sample_period);
  if (is_overdue && is_lasting()) {
    return LocalRule::whole;
  }
  // Generation that returns has left frequency above the end of the fleet's hold.
  const bool has_lasted = belief.compute_mean(&LossExplanation::is_unit) > 0.5
                              ? evidence > answered_evidence
                              : level_hz < -schedule.hold_fall_hz / critical_fall_ratio;
  return age >= Contract::held_count && (has_lasted || is_lasting())
             ? std::optional(LocalRule::share)
             : std::nullopt;
}

/// A surplus before a loss is load that has dropped, unless a shed has caused it. A loss that is no
/// unit may be that load's return. A unit's trip is offset only by a drop of the last 2 s.
double measure_dropped_mw(const RuleContext& context) {
  const SampleIndex last =
      context.candidate->get_onset_index() - SampleIndex{2} * context.schedule.jump_count;
  if (last - context.step_index < ShedSchedule::overshoot_count) {
    return 0;
  }
  const double surplus_mw = -context.measure_imbalance_mw(last - Contract::clear_count, last);
  const double older_mw =
      -context.measure_imbalance_mw(last - SampleIndex{2} * check_count, last - check_count);
  const double mw =
      surplus_mw - std::lerp(context.inputs.opened_mw, older_mw,
                             context.candidate->belief.compute_mean(&LossExplanation::is_unit));
  return mw > wander_share * context.header.load_mw() ? mw : 0;
}

}  // namespace

std::optional<RuleResult> size_candidate(const RuleContext& context, LocalRule rule) {
  const LocalIncident& incident = context.incident;
  const LossBelief& belief = context.candidate->belief;
  const SampleIndex onset = context.candidate->get_onset_index();
  const double dropped_mw = measure_dropped_mw(context);
  const double net_mw = belief.compute_quantile_mw(whole_quantile) - dropped_mw;
  double mw = compute_share_mw(belief, (1 - size_error_share) * context.get_standalone_mw());
  double position_mw = mw;
  if (rule == LocalRule::whole) {
    if (dropped_mw > 0 && !(context.bus.get_level_hz() < -context.schedule.surplus_hz)) {
      return std::nullopt;
    }
    mw = std::max(mw - dropped_mw, net_mw);
    // Cheaper ranks may not share a fall of this feeder's load, so only top-ups allow for that.
    position_mw =
        mw / (1 - replaced_share * context.failed_share) / std::max(1.0, context.inputs.load_ratio);
  } else if (dropped_mw > 0) {
    const bool may_be_return = belief.compute_mean(&LossExplanation::is_unit) < 0.5;
    position_mw = mw = may_be_return ? 0 : std::min(mw, net_mw);
  }
  const double earlier_mw =
      incident.is_further_loss(onset) ? incident.position_mw : incident.loss.earlier_mw;
  return RuleResult{rule, earlier_mw + position_mw, rule == LocalRule::whole,
                    LocalLoss{onset, belief, earlier_mw, mw, dropped_mw}};
}

std::optional<RuleResult> apply_loss_rules(const RuleContext& context) {
  const std::optional<LocalRule> rule =
      context.candidate && !context.candidate->is_sized() ? select_rule(context) : std::nullopt;
  return rule ? size_candidate(context, *rule) : std::nullopt;
}

}  // namespace zomara
