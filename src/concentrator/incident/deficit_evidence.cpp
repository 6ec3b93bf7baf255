// The part of DeficitTracker that compares a disturbance with the generation that can explain it.

#include <algorithm>

#include "concentrator/incident/deficit_tracker.hpp"

namespace zomara {
namespace {

/// The lines' reactances, and a fall of voltage, leave a step at least this share of its flows.
constexpr double min_flow_share = 0.6;

/// Beyond what their units gave, the flows of several trips absorb under this much Mvar.
constexpr double max_trips_mvar_per_mw = 0.1;

}  // namespace

/// Whether a signal besides the size of the flows shows that `unit` has tripped.
bool DeficitTracker::has_second_signal(const Disturbance& disturbance, std::uint32_t unit) const {
  if (disturbance.is_reported ||
      breakers_.get_position(unit, disturbance.first_index) == UnitBreaker::open) {
    return true;
  }
  // Cut-off relays expect a round before the course of the flows can show a trip.
  return disturbance.is_single_jump() || disturbance.is_certain_trip();
}

StepEvidence DeficitTracker::describe_step(const Disturbance& disturbance) const {
  const SampleIndex now = get_newest_index();
  StepEvidence step{.unmetered_mw = disturbance.unmetered_mw,
                    .exposure = disturbance.get_fault_exposure(now)};
  const Location& location = disturbance.get_location();
  for (const std::uint32_t unit : location.units) {
    if (!disturbance.is_reported &&
        breakers_.get_position(unit, disturbance.first_index) == UnitBreaker::closed) {
      continue;
    }
    // The flows can contradict the telemetry, which also omits a unit once it has tripped.
    const auto output = units_.predict_output(unit, to_sample_time(disturbance.first_index));
    (has_second_signal(disturbance, unit) ? step.tripped_mw : step.suspected_mw) +=
        output && location.output ? output->mean_mw + 2 * output->sigma_mw
                                  : grid_->units[unit].max_mw;
  }
  // The swing after a fault can imitate a small step, but not an urgent one together with its fall.
  const double urgent_mw = schedule_.urgent_hz_per_s * swing_model_->get_inertia(now);
  const bool has_urgent_fall = !disturbance.is_single_jump() && location.flow_mw > urgent_mw &&
                               measure_fall_after_jumps_mw(disturbance) > urgent_mw;
  step.is_urgent = has_urgent_fall || disturbance.round_index || is_past_hold(trace_, schedule_);
  return step;
}

/// The inertia times the fall of frequency on the samples that follow the jumps of `disturbance`.
double DeficitTracker::measure_fall_after_jumps_mw(const Disturbance& disturbance) const {
  const SampleIndex now = get_newest_index();
  return swing_model_->get_inertia(now) *
         trace_.get_means()
             .find_fall_hz_per_s(disturbance.get_settled_index(schedule_), now)
             .value_or(0);
}

/// Whether the flows show a step that the generation before it cannot explain.
bool DeficitTracker::exceeds_generation(const Disturbance& disturbance) const {
  const Location& location = disturbance.get_location();
  // A fault at a power station passes for a further trip, but absorbs more than its unit gave.
  if (location.units.size() > 1 && disturbance.is_single_jump() &&
      location.absorbed_mvar > max_trips_mvar_per_mw * location.flow_mw + get_resolution_mw()) {
    return true;
  }
  StepEvidence step = describe_step(disturbance);
  // After a fault any generation explains the flows, and `sum_incident` bounds their size.
  step.is_urgent |= !disturbance.is_single_jump();
  step.exposure = FaultExposure::possible;
  // A trip must not hide the excess of another source in the same jump.
  step.size_mw = location.other_mw > 0
                     ? step.tripped_mw + step.suspected_mw + min_flow_share * location.other_mw
                     : min_flow_share * location.flow_mw;
  // A smaller step waits until its size is final.
  return step.size_mw > std::max(bound_step_mw(step), 1.5 * get_resolution_mw());
}

bool DeficitTracker::is_near_resistive_fault() const {
  if (disturbances_.empty()) {
    return false;
  }
  const Disturbance& newest = disturbances_.back();
  return newest.is_single_jump()
             ? !newest.is_over && exceeds_generation(newest)
             : newest.has_drawn_power &&
                   get_newest_index() - newest.last_index < ShedSchedule::max_fault_count;
}

/// A further jump has shown that the flows of `disturbance` were those of a fault.
void DeficitTracker::record_fault(Disturbance& disturbance) {
  const Location& location = disturbance.get_location();
  disturbance.fault_mva =
      std::max(disturbance.fault_mva, std::hypot(location.flow_mw, location.absorbed_mvar));
  disturbance.has_drawn_power |= disturbance.is_single_jump() && exceeds_generation(disturbance);
  disturbance.is_deferred = false;
  set_location(disturbance, std::nullopt);
}

/// A step that no generation explains is confirmed only once it has outlasted the longest fault.
/// Returns whether `disturbance` is newly confirmed.
bool DeficitTracker::confirm_step(Disturbance& disturbance) const {
  if (disturbance.is_confirmed) {
    return false;
  }
  const SampleIndex now = get_newest_index();
  // The swings of restarted machines hide a small step at first.
  const bool is_open =
      !disturbance.is_over || (!disturbance.is_single_jump() &&
                               get_last_shed_index() < disturbance.first_index - baseline_count);
  const bool is_step =
      (is_open && now - disturbance.get_settled_index(schedule_) < ShedSchedule::max_fault_count &&
       is_power_step(disturbance)) ||
      (disturbance.is_deferred && !disturbance.is_over && disturbance.is_located());
  disturbance.is_confirmed =
      is_step && (!exceeds_generation(disturbance) ||
                  disturbance.get_fault_exposure(now) == FaultExposure::none);
  disturbance.is_deferred |= is_step && !disturbance.is_confirmed && disturbance.is_single_jump();
  return disturbance.is_confirmed;
}

}  // namespace zomara
