#include "relay/local/fall_rules.hpp"

#include "model/signatures/cut_off_contract.hpp"
#include "relay/local/loss_rules.hpp"
#include "relay/local/power_balance.hpp"

namespace zomara {
namespace {

/// An emergency begins once frequency is about to fall by this share of what `minimum_hz` allows.
constexpr double emergency_share = 0.75;

/// That for a sure loss with no unit that others have begun to shed. No share has answered it, in
/// case it was a return, and a fleet is about to replace the relay.
constexpr double believed_share = 0.6;

/// An emergency measures the RoCoF over this time.
constexpr int emergency_count = count_samples(240ms);

/// Exciters restore the load that a low voltage has removed, and overshoot. So after a shed,
/// frequency falls as far as the deficit would lower it in this time.
constexpr double recovery_lead_s = 0.2;

/// The line losses of an unshed grid add up to a quarter to its deficit, and a shed removes them.
constexpr double first_step_share = 0.8;

// A deficit between these shares of the load is beyond any one unit, and ever more surely that of
// a small island. It has neither such losses nor swings, and no time for a second step.
constexpr double min_island_share = 0.2;
constexpr double max_island_share = 0.35;

/// A position never falls, so the errors of further steps add up. Each takes this share.
constexpr double further_step_share = 0.6;

/// A step leaves a swing as large as the fall that its MW would cause in this time.
constexpr double swing_s = 0.07;

/// The balance confirms the filter's size if they are within this ratio.
constexpr double max_size_ratio = 1.4;

/// A fall has begun at this share of the way to the edge of the steady band.
constexpr double fall_start_share = 0.25;

/// The smallest promised loss takes about this long to fall that far.
constexpr int fall_lag_count = count_samples(100ms);

/// A fall has lasted if this share of its largest deficit remains.
constexpr double lasting_share = 0.4;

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

/// The disturbance that began the present fall. A gradual one has no jump.
Disturbance find_disturbance(const RuleContext& context) {
  const Disturbance& disturbance = context.bus.get_disturbance();
  const auto has_begun_by = [&](SampleIndex index) {
    return index - disturbance.onset_index < CutOffContract::held_count;
  };
  if (has_begun_by(context.now)) {
    return disturbance;
  }
  const SampleIndex onset =
      context.bus.find_fall_start(context.now - check_count,
                                  fall_start_share * context.schedule.low_fall_hz) -
      fall_lag_count;
  return has_begun_by(onset) ? disturbance : Disturbance{onset, onset, onset};
}

double measure_present_relief_share(const RuleContext& context, const Disturbance& disturbance) {
  return measure_relief_share(context, disturbance.series_index,
                              context.now - context.schedule.jump_count, context.now);
}

/// Whether a fleet may be holding the loss or shedding it, or the fall may be that of a fault.
bool may_be_held(const RuleContext& context, const Disturbance& disturbance) {
  const BusMonitor& bus = context.bus;
  const SampleIndex now = context.now;
  // A dropout is no jump, and `get_clearing_index` has the gaps that a fault causes.
  const bool has_second_jump =
      bus.get_smooth_index() - disturbance.series_index > context.schedule.jump_count + 1 &&
      bus.get_trace().get_point(bus.get_smooth_index() - 1).is_valid();
  // The trough of a swing follows its crest.
  const double crest_hz =
      bus.find_level_range(&TracePoint::deviation_hz, now - CutOffContract::held_count, now).high;
  if (has_second_jump || now - bus.get_clearing_index() < ShedSchedule::lasting_loss_count ||
      crest_hz > context.schedule.surplus_hz) {
    return true;
  }
  // The filter decides first.
  if (context.candidate && context.candidate->belief.evidence > 0 &&
      now - context.candidate->get_onset_index() + 1 < CutOffContract::overdue_count) {
    return true;
  }
  // A fault that lowers frequency this far within its own time lowers the load of every bus.
  return now - disturbance.onset_index <= ShedSchedule::max_fault_count &&
         measure_present_relief_share(context, disturbance) > ShedSchedule::wander_share;
}

/// Whether the load that a low voltage has removed from a new loss is about to return. A resistive
/// fault has the same deficit until it clears.
bool expects_load_recovery(const RuleContext& context, const Disturbance& disturbance) {
  const bool was_swinging = context.bus.was_swinging_before(disturbance.onset_index);
  if (!disturbance.has_cleared(context.schedule.jump_count)) {
    return !was_swinging && context.now - disturbance.onset_index > ShedSchedule::max_fault_count;
  }
  // Machines swing back at first after a reclosing, and in the overvoltage after a deep fault.
  return context.now - disturbance.clear_index >= emergency_count ||
         !(was_swinging ||
           measure_present_relief_share(context, disturbance) < -ShedSchedule::wander_share);
}

/// The deficit that exciters can imitate as they swing after the clearing of `disturbance`. Each
/// area's voltage moves its load, and one bus measures only its own.
double measure_voltage_swing_mw(const RuleContext& context, const Disturbance& disturbance) {
  const SampleIndex first = disturbance.clear_index + context.schedule.confirmation_count;
  return context.get_closed_mw() / 2 *
         context.bus.find_level_range(&TracePoint::voltage_pu, first, context.now).get_width();
}

/// Whether the filter explains a deficit of `deficit_mw`, and so knows the size better.
bool confirms_candidate(const RuleContext& context, double deficit_mw) {
  const std::optional<LossCandidate>& candidate = context.candidate;
  return candidate && !candidate->is_sized() &&
         candidate->belief.evidence > (context.incident.position_mw > 0 ? 0 : lasting_evidence) &&
         std::abs(std::log(deficit_mw / candidate->belief.compute_quantile_mw(0.5))) <
             std::log(max_size_ratio);
}

/// The step for a loss that no earlier one has sized.
std::optional<RuleResult> size_new_loss(const RuleContext& context, const Disturbance& disturbance,
                                        double deficit_mw) {
  const LocalIncident& incident = context.incident;
  const bool has_shed = incident.position_mw > 0;
  deficit_mw = has_shed ? deficit_mw : measure_peak_deficit_mw(context, disturbance);
  if (confirms_candidate(context, deficit_mw)) {
    return size_candidate(context, LocalRule::whole);
  }
  const double island_weight =
      std::clamp((deficit_mw / context.get_closed_mw() - min_island_share) /
                     (max_island_share - min_island_share),
                 0.0, has_shed ? 0.0 : 1.0);
  const double mw = std::lerp(first_step_share, 1.0, island_weight) * deficit_mw /
                    (1 - replaced_share * context.failed_share);
  // The filter may still raise the position for a first loss, but must not add a further one twice.
  return RuleResult{LocalRule::emergency, incident.position_mw + mw, true,
                    LocalLoss{disturbance.onset_index, {}, incident.position_mw, mw},
                    has_shed && context.candidate};
}

/// The step for a fall that the earlier steps have not stopped.
std::optional<RuleResult> size_further_step(const RuleContext& context, double deficit_mw) {
  const LocalIncident& incident = context.incident;
  const double min_mw = (1 + min_step_share) * incident.position_mw;
  // A share becomes the whole loss before anything is added to it.
  if (incident.state == LocalState::following) {
    if (std::optional<RuleResult> result =
            size_loss(context, incident.loss.belief, LocalRule::whole);
        result && result->position_mw > min_mw) {
      return result;
    }
  }
  const double position_mw = incident.position_mw + further_step_share * deficit_mw;
  return position_mw > min_mw ? std::optional(RuleResult{LocalRule::emergency, position_mw})
                              : std::nullopt;
}

}  // namespace

std::optional<RuleResult> apply_emergency_rule(const RuleContext& context) {
  const auto& [bus, schedule, incident, candidate, now] =
      std::tie(context.bus, context.schedule, context.incident, context.candidate, context.now);
  const bool is_answered = candidate && candidate->belief.evidence > 0 &&
                           candidate->belief.compute_mean(&LossExplanation::shed_share) > 0.5;
  // While the filter follows a shed, it explains the swing.
  if (bus.get_low_count() == 0 || now - bus.get_smooth_index() <= schedule.jump_count ||
      (is_answered && candidate->is_filtered && candidate->is_sized())) {
    return std::nullopt;
  }
  const double fall_hz_per_s =
      bus.get_trace()
          .find_fall_hz_per_s(std::max(bus.get_smooth_index(), now - emergency_count), now)
          .value_or(0);
  const double allowed_hz = 2 * schedule.hold_fall_hz;
  const double fall_hz = fall_hz_per_s * lead_s -
                         *bus.get_trace().find_median(&TracePoint::deviation_hz, now - 2, now);
  if (fall_hz_per_s < schedule.urgent_hz_per_s / 10 || fall_hz < 2 * schedule.low_fall_hz) {
    return std::nullopt;
  }
  const Disturbance disturbance = find_disturbance(context);
  const bool is_new =
      incident.position_mw == 0 || (disturbance.onset_index > context.get_settled_index() &&
                                    disturbance.onset_index == bus.get_disturbance().onset_index);
  const SampleIndex first =
      std::max({disturbance.clear_index, context.get_settled_index(),
                now - (is_new ? CutOffContract::held_count : 3 * emergency_count)});
  if (now - first < (is_new ? schedule.jump_count + 1 : emergency_count - 2)) {
    return std::nullopt;
  }
  const double deficit_mw = measure_deficit_mw(
      context, disturbance, std::min(first + schedule.jump_count, now - schedule.jump_count), now);
  // The swing of any shed looks like a further deficit.
  const double later_fall_hz = is_new && !is_answered && expects_load_recovery(context, disturbance)
                                   ? recovery_lead_s * deficit_mw / incident.model.get_inertia(now)
                                   : 0;
  const bool is_believed =
      is_new && candidate && !candidate->is_sized() &&
      candidate->belief.evidence > 3 * lasting_evidence &&
      candidate->belief.compute_mean([](const LossExplanation& loss) {
        return !loss.unit && loss.shed_share > 0 && loss.shed_share < CutOffContract::prompt_share;
      }) > 0.5;
  const bool is_unheld = fall_hz > schedule.emergency_fall_hz && incident.position_mw == 0 &&
                         !may_be_held(context, disturbance);
  if (!is_unheld &&
      !(fall_hz + later_fall_hz > (is_believed ? believed_share : emergency_share) * allowed_hz)) {
    return std::nullopt;
  }
  if (is_believed) {
    return size_candidate(context, LocalRule::whole);
  }
  if (is_new) {
    return deficit_mw > context.get_standalone_mw() / 2
               ? size_new_loss(context, disturbance, deficit_mw)
               : std::nullopt;
  }
  // No swing passes the limit of a grid that the shed has saved.
  const double swing_mw =
      fall_hz > allowed_hz
          ? 0
          : (incident.position_mw - incident.loss.earlier_mw) * swing_s /
                to_seconds((now - first) * sample_period) *
                std::exp(static_cast<double>(incident.loss.onset_index - now) / check_count);
  return size_further_step(context, deficit_mw - swing_mw);
}

std::optional<RuleResult> apply_fall_rule(const RuleContext& context) {
  const LocalIncident& incident = context.incident;
  const SampleIndex now = context.now;
  const SampleIndex onset = now - CutOffContract::held_count + 1;
  if (context.bus.get_low_count() < emergency_count || incident.has_acted() ||
      incident.loss.sized_mw > 0 || context.was_paused_since(onset)) {
    return std::nullopt;
  }
  Disturbance disturbance = context.bus.get_disturbance();
  if (disturbance.onset_index != onset) {
    if (disturbance.onset_index > onset - CutOffContract::held_count ||
        !is_fall_onset(context, onset)) {
      return std::nullopt;
    }
    disturbance = {onset, onset, onset};
  }
  // A fault's swing can last just below the steady band. The smallest promised loss has by now
  // lowered frequency by half of the hold.
  const bool follows_fault = disturbance.has_cleared(context.schedule.jump_count);
  if (follows_fault && context.bus.get_level_hz() > -context.schedule.hold_fall_hz / 2) {
    return std::nullopt;
  }
  const double mw = measure_peak_deficit_mw(context, disturbance);
  const double min_mw = ShedSchedule::undersized_share * context.get_standalone_mw();
  // A resistive fault or returning generation leaves frequency low too, but no deficit. A line's
  // opening lowers the load of some buses, but slows no rotor.
  const bool has_opening = context.inputs.opening_index > onset;
  const double swing_mw = has_opening ? 0 : measure_voltage_swing_mw(context, disturbance);
  const bool has_lasted =
      has_opening || measure_deficit_mw(context, disturbance, now - CutOffContract::overdue_count,
                                        now) > lasting_share * mw;
  if (!has_lasted || mw - swing_mw < min_mw ||
      context.measure_imbalance_mw(disturbance.clear_index, now) < min_mw / 2) {
    return std::nullopt;
  }
  if (confirms_candidate(context, mw)) {
    return size_candidate(context, context.is_network_down ? LocalRule::whole : LocalRule::share);
  }
  const double position_mw =
      (context.is_network_down ? first_step_share : CutOffContract::mean_share) * mw;
  return RuleResult{LocalRule::share, position_mw, false, LocalLoss{onset, {}, 0, position_mw}};
}

}  // namespace zomara
