#include "relay/local/fall_rules.hpp"

#include "model/signatures/cut_off_contract.hpp"
#include "relay/local/loss_rules.hpp"
#include "relay/local/swing_belief.hpp"

namespace zomara {
namespace {

// The falls at which an emergency begins, over `ShedSchedule::hold_fall_hz`. With nothing to hold
// for, it is just before the end of the fleet's hold. A bus swings far below the grid after a shed,
// so with no sign of a further loss it is as late as the minimum frequency allows.
constexpr double unheld_fall_ratio = 0.93;
constexpr double swing_fall_ratio = 5.0 / 3;

/// An emergency measures the RoCoF over this time, and checks it over a longer one.
constexpr int emergency_count = count_samples(240ms);

/// A loss and its shed leave a swing whose RoCoF is up to this share of the loss's own.
constexpr double swing_share = 0.6;

/// A fall has begun at this share of the way to the edge of the steady band.
constexpr double fall_start_share = 0.25;

/// The smallest promised loss takes about this long to fall that far.
constexpr int fall_lag_count = count_samples(100ms);

/// A fall has lasted if this share of its largest imbalance over half of the hold remains.
constexpr double lasting_share = 0.4;

/// A lower bound of the rate at which the grid's frequency has fallen since the last step.
double bound_fall_hz_per_s(const RuleContext& context) {
  const SampleIndex now = context.now;
  const SampleIndex settled_index = context.get_settled_index();
  if (now - emergency_count < settled_index) {
    return 0;
  }
  const auto find_fall = [&](SampleIndex first) {
    return context.bus.get_trace()
        .find_fall_hz_per_s(std::max(first, settled_index), now)
        .value_or(0);
  };
  double fall_hz_per_s = find_fall(now - emergency_count);
  // After a fault or a shed, a longer time tells a fall from a swing.
  if (now - std::max(context.step_index, context.bus.get_clearing_index()) < check_count) {
    fall_hz_per_s = std::min(
        fall_hz_per_s,
        find_fall(now - ShedSchedule::max_fault_count - emergency_count / 2) / measured_share);
  }
  const LocalIncident& incident = context.incident;
  if (!incident.has_acted()) {
    return fall_hz_per_s;
  }
  const double decay = std::exp(static_cast<double>(incident.loss.onset_index - now) / check_count);
  const double swing_mw = swing_share * decay * (incident.position_mw - incident.loss.earlier_mw);
  // The exciters remove the load of an overvoltage, so a shed for it would leave a surplus.
  const double overvoltage_mw = -context.bus.measure_relief_mw(incident.model, incident.start_index,
                                                               now - emergency_count, now);
  return fall_hz_per_s -
         (swing_mw + std::max(0.0, overvoltage_mw)) / incident.model.get_inertia(now);
}

/// Whether `onset` is the last sample before frequency left a steady level, to which it has not
/// returned.
bool is_fall_onset(const RuleContext& context, SampleIndex onset) {
  const BusMonitor& bus = context.bus;
  const double start_hz = bus.find_level_hz(onset - ShedSchedule::max_fault_count) -
                          fall_start_share * context.schedule.low_fall_hz;
  const auto has_fallen = [&](SampleIndex index) {
    return !(bus.find_level_hz(index + fall_lag_count) > start_hz);
  };
  // A fall that continues a swing is part of the event that caused it.
  const double earlier_hz = bus.find_level_hz(onset - CutOffContract::held_count);
  const bool follows_fault = bus.get_clearing_index() < onset - ShedSchedule::max_fault_count &&
                             bus.get_clearing_index() > onset - low_timeout_count;
  if (has_fallen(onset) || follows_fault ||
      !(start_hz > -context.schedule.low_fall_hz &&
        std::abs(earlier_hz - start_hz) < context.schedule.surplus_hz)) {
    return false;
  }
  SampleIndex index = onset + 1;
  while (index + fall_lag_count <= context.now && has_fallen(index)) {
    ++index;
  }
  return index + fall_lag_count > context.now;
}

/// The first sample from `onset` on whose level no fault disturbs.
SampleIndex skip_fault(const RuleContext& context, SampleIndex onset) {
  const SampleIndex level_count = SampleIndex{2} * context.schedule.jump_count;
  return std::clamp(context.bus.get_clearing_index() + level_count, onset,
                    onset + ShedSchedule::max_fault_count + level_count);
}

/// The belief about a fall from `start`, by the samples after any fault. It is empty if they are
/// too few, or if the fall may be the swing of the relay's own step.
LossBelief infer_belief(const RuleContext& context, SampleIndex start) {
  // Voltage relief can delay the fall for as long as the exciters take.
  const std::optional<SampleIndex> jump_index = context.bus.find_loss_jump(
      std::max(start - CutOffContract::held_count, context.get_settled_index()));
  const SampleIndex onset = jump_index.value_or(start);
  const SampleIndex first = skip_fault(context, onset);
  if (first + emergency_count > context.now || (context.incident.position_mw > 0 && !jump_index)) {
    return {};
  }
  LossBelief belief = infer_swing_belief(context, onset, first, context.now);
  // A shed hides a part of the loss after it, and voltage relief a part before it. After a fault,
  // so short a window holds mostly its swing.
  if (const auto shed_index = context.bus.find_shed_jump(first + emergency_count);
      shed_index && first == onset) {
    LossBelief earlier = infer_swing_belief(context, onset, first, *shed_index - 1);
    if (earlier.compute_quantile_mw(0.5) > belief.compute_quantile_mw(0.5)) {
      return earlier;
    }
  }
  return belief;
}

/// Whether a fleet may be holding the loss or stopping its fall, or the filter may still explain
/// it.
bool is_held(const RuleContext& context) {
  if (context.incident.position_mw > 0 ||
      context.now - context.bus.get_clearing_index() < ShedSchedule::lasting_loss_count) {
    return true;
  }
  const std::optional<LossCandidate>& candidate = context.candidate;
  return candidate && candidate->belief.evidence > 0 &&
         (context.now - candidate->get_onset_index() + 1 < CutOffContract::overdue_count ||
          (candidate->belief.evidence > lasting_evidence &&
           candidate->belief.compute_mean(&LossExplanation::shed_share) > 0.5));
}

/// The whole of a loss that no step has sized, by the best belief that there is. `measured_mw` is
/// the inertial part of the imbalance.
std::optional<RuleResult> size_new_loss(const RuleContext& context, double measured_mw) {
  const std::optional<LossCandidate>& candidate = context.candidate;
  const bool has_shed = context.incident.position_mw > 0;
  // The fall confirms the candidate, if voltage relief or a swing explains the difference.
  if (candidate && !candidate->is_sized() &&
      (has_shed || candidate->belief.evidence > lasting_evidence)) {
    if (const double share = measured_mw / candidate->belief.compute_quantile_mw(0.5);
        share > 2 * min_fall_share && share < 2 * measured_share) {
      return size_candidate(context, LocalRule::whole);
    }
  }
  const LossBelief belief = infer_belief(
      context,
      std::min(context.bus.find_fall_start(context.now - check_count,
                                           fall_start_share * context.schedule.low_fall_hz),
               context.now - emergency_count));
  // A fast fall that no known generation explains may be a swing, or that of an island.
  return belief.compute_mean(&LossExplanation::is_hidden) > 0.5 &&
                 belief.compute_quantile_mw(0.5) > 2 * context.get_standalone_mw()
             ? std::nullopt
             : size_loss(context, belief, LocalRule::whole);
}

}  // namespace

std::optional<RuleResult> apply_emergency_rule(const RuleContext& context) {
  const auto& [schedule, incident, candidate] =
      std::tie(context.schedule, context.incident, context.candidate);
  // While the filter follows a shed, it explains the swing.
  if (context.bus.get_low_count() == 0 ||
      (candidate && candidate->is_filtered && candidate->is_sized() &&
       candidate->belief.evidence > 0 &&
       candidate->belief.compute_mean(&LossExplanation::shed_share) > 0.5)) {
    return std::nullopt;
  }
  const double fall_hz_per_s = bound_fall_hz_per_s(context);
  const double level_hz = context.bus.get_level_hz();
  const double fall_ratio = (fall_hz_per_s * lead_s - level_hz) / schedule.hold_fall_hz;
  const bool has_shed = incident.position_mw > 0;
  if (!(fall_hz_per_s > schedule.urgent_hz_per_s / 10 &&
        fall_ratio > (is_held(context) ? lead_ratio : unheld_fall_ratio) &&
        (!has_shed || schedule.threatens_minimum(level_hz, fall_hz_per_s)))) {
    return std::nullopt;
  }
  const double mw = measured_share * fall_hz_per_s * incident.model.get_inertia(context.now);
  if (std::optional<RuleResult> result = size_new_loss(context, mw)) {
    // A small loss cannot have lowered the grid's frequency that far since a fault, but a swing
    // can.
    const bool may_be_swing =
        result->loss->sized_mw < ShedSchedule::undersized_share * context.get_standalone_mw() &&
        context.now - context.bus.get_clearing_index() < low_timeout_count;
    return may_be_swing && fall_ratio < swing_fall_ratio ? std::nullopt : result;
  }
  // A share becomes the whole loss before anything is added to it.
  if (incident.state == LocalState::following) {
    if (std::optional<RuleResult> result =
            size_loss(context, incident.loss.belief, LocalRule::whole);
        result && result->position_mw > (1 + min_step_share) * incident.position_mw) {
      return result;
    }
  }
  const bool may_be_swing = has_shed && !(candidate && !candidate->is_sized());
  if ((may_be_swing && fall_ratio < swing_fall_ratio) ||
      mw < min_step_share * incident.position_mw) {
    return std::nullopt;
  }
  RuleResult result{LocalRule::emergency, incident.position_mw + mw};
  if (incident.state == LocalState::idle) {
    result.loss = {context.now -
                   std::min(check_count, count_samples(from_seconds(-level_hz / fall_hz_per_s)))};
  }
  return result;
}

std::optional<RuleResult> apply_fall_rule(const RuleContext& context) {
  const LocalIncident& incident = context.incident;
  const SampleIndex now = context.now;
  const SampleIndex onset = now - CutOffContract::held_count + 1;
  if (context.bus.get_low_count() < emergency_count || incident.has_acted() ||
      incident.loss.sized_mw > 0 || context.was_paused_since(onset) ||
      !is_fall_onset(context, onset)) {
    return std::nullopt;
  }
  // Other relays may have shed a part of it since.
  constexpr int window_count = CutOffContract::held_count / 2;
  double peak_mw = 0;
  for (SampleIndex last = now; last - window_count >= skip_fault(context, onset);
       last -= context.schedule.confirmation_count) {
    peak_mw = std::max(peak_mw, context.measure_imbalance_mw(last - window_count, last));
  }
  // A resistive fault or returning generation leaves frequency low too, but no imbalance.
  const bool has_lasted =
      context.inputs.opening_index > onset ||
      context.measure_imbalance_mw(now - emergency_count, now) > lasting_share * peak_mw;
  if (!has_lasted || peak_mw < ShedSchedule::undersized_share * context.get_standalone_mw()) {
    return std::nullopt;
  }

  return size_loss(context, infer_belief(context, onset),
                   context.is_network_down ? LocalRule::whole : LocalRule::share);
}

}  // namespace zomara
