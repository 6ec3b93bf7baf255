#include "relay/local/fall_rules.hpp"

#include "model/signatures/cut_off_contract.hpp"
#include "relay/local/loss_rules.hpp"

namespace zomara {
namespace {

/// With nothing to hold for, an emergency begins just before the end of the fleet's hold.
constexpr double emergency_fall_ratio = 0.93;

/// An emergency measures the RoCoF over this time, and checks it over a longer one.
constexpr int emergency_count = count_samples(240ms);

/// A loss and its shed leave a swing whose RoCoF is up to this share of the loss's own.
constexpr double swing_share = 0.6;

/// A fall has begun at this share of the way to the edge of the steady band.
constexpr double fall_start_share = 0.25;

/// The smallest promised loss takes about this long to fall that far.
constexpr int fall_lag_count = count_samples(100ms);

/// It is measured over this time, in which voltage relief hides about as much as a swing adds.
constexpr int fall_count = count_samples(900ms);
constexpr double fall_share = 0.8;

/// It has lasted if this share of its largest imbalance remains.
constexpr double lasting_share = 0.4;

/// A lower bound of the rate at which the grid's frequency has fallen since the last step.
double bound_fall_hz_per_s(const RuleContext& context) {
  const SampleIndex now = context.now;
  const SampleIndex settled_index = context.step_index + context.schedule.get_settling_count();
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
  return fall_hz_per_s - swing_share * decay * (incident.position_mw - incident.loss.earlier_mw) /
                             incident.model.get_inertia(now);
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

}  // namespace

std::optional<RuleResult> apply_emergency_rule(const RuleContext& context) {
  const auto& [bus, schedule, incident, candidate, now] =
      std::tie(context.bus, context.schedule, context.incident, context.candidate, context.now);
  const bool is_explained = candidate && candidate->belief.evidence > 0;
  // While the filter follows a shed, it explains the swing.
  if (bus.get_low_count() == 0 ||
      (is_explained && candidate->is_filtered && candidate->is_sized() &&
       candidate->belief.compute_mean(&LossExplanation::shed_share) > 0.5)) {
    return std::nullopt;
  }
  const double fall_hz_per_s = bound_fall_hz_per_s(context);
  const double level_hz = bus.get_level_hz();
  const bool has_shed = incident.position_mw > 0;
  const bool is_held =
      has_shed || is_explained || now - bus.get_clearing_index() < ShedSchedule::lasting_loss_count;
  if (!(fall_hz_per_s > schedule.urgent_hz_per_s / 10 &&
        level_hz - fall_hz_per_s * lead_s <
            -schedule.hold_fall_hz * (is_held ? critical_fall_ratio : emergency_fall_ratio) &&
        (!has_shed || schedule.threatens_minimum(level_hz, fall_hz_per_s)))) {
    return std::nullopt;
  }
  const double mw = measured_share * fall_hz_per_s * incident.model.get_inertia(now);
  // The fall confirms a loss that the evidence did not, if voltage relief explains the difference.
  if (candidate && !candidate->is_sized()) {
    if (const double median_mw = candidate->belief.compute_quantile_mw(0.5);
        mw < median_mw && mw > 2 * min_fall_share * median_mw) {
      return size_candidate(context, LocalRule::whole);
    }
  }
  RuleResult result{LocalRule::emergency, incident.position_mw + mw};
  if (incident.state == LocalState::idle) {
    result.loss = {now -
                   std::min(check_count, count_samples(from_seconds(-level_hz / fall_hz_per_s)))};
  }
  return result;
}

std::optional<RuleResult> apply_fall_rule(const RuleContext& context) {
  const LocalIncident& incident = context.incident;
  const SampleIndex now = context.now;
  const SampleIndex onset = now - CutOffContract::held_count + 1;
  if (context.bus.get_low_count() < emergency_count || incident.loss.sized_mw > 0 ||
      incident.state == LocalState::standalone || !is_fall_onset(context, onset)) {
    return std::nullopt;
  }
  // Other relays may have shed a part of it since.
  const SampleIndex first =
      std::clamp(context.bus.get_clearing_index(), onset, onset + ShedSchedule::max_fault_count);
  double peak_mw = 0;
  for (SampleIndex last = now; last - fall_count >= first;
       last -= context.schedule.confirmation_count) {
    peak_mw = std::max(peak_mw, context.measure_imbalance_mw(last - fall_count, last));
  }
  // A resistive fault or returning generation leaves frequency low too, but no imbalance.
  const bool has_lasted =
      context.inputs.opening_index > onset ||
      context.measure_imbalance_mw(now - emergency_count, now) > lasting_share * peak_mw;
  if (!has_lasted || peak_mw < ShedSchedule::undersized_share * context.get_standalone_mw()) {
    return std::nullopt;
  }
  LocalLoss loss = incident.has_acted() ? incident.loss : LocalLoss{onset};
  loss.sized_mw = fall_share * peak_mw;
  return RuleResult{LocalRule::fall, loss.sized_mw, false, loss};
}

}  // namespace zomara
