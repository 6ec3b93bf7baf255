#include "relay/decision/protection_state.hpp"

#include "model/trace/swing_evidence.hpp"

namespace zomara {
namespace {

/// A bus that a machine shields shows as little as a third of a loss in the first swing.
constexpr double max_evidence_ratio = 3;

/// Until then, a small and late jump may be all that such a bus has seen.
constexpr int jump_evidence_count = count_samples(500ms);

/// A relay replays no governor, so it assumes that each has the usual droop, and headroom.
constexpr double usual_droop_pu = 0.05;

void describe_decision(const ArmedPosition& position, const ShedStep& step, TripDecision& trip) {
  trip.estimate_mw = step.mw;
  trip.onset = to_sample_time(step.onset_index);
  wire::TripReason& reason = trip.reason;
  reason.set_rule(step.rule);
  reason.set_bound_mw(step.mw);
  reason.set_rank(position.rank);
  reason.set_preceding_mw(position.preceding_mw);
  reason.set_unavailable_mw(std::max(0.0, position.get_threshold_mw() - step.mw));
  if (step.unit) {
    reason.set_unit(*step.unit);
  }
}

}  // namespace

void describe_backup_decisions(const ShedStep& step, ProtectionOutput& output) {
  for (BackupDecision& decision : output.backup_trips) {
    describe_decision(decision.position, step, decision.trip);
  }
}

ProtectionState::ProtectionState(const ProtectionSettings& relay_settings)
    : settings(relay_settings),
      schedule(settings.options),
      disturbances(settings.options),
      control(settings),
      backup(settings) {}

bool ProtectionState::has_incident() const {
  return sample_index - to_sample_index(tables.get_last_shed_time()) < ShedSchedule::incident_count;
}

bool ProtectionState::is_armed(Now now) const {
  return tables.get_newest().is_fresh(now.monotonic) &&
         tables.get_newest().row.state() != wire::FEEDER_DISARMED;
}

double ProtectionState::limit_step_mw(const ShedStep& step) const {
  const Trace& trace = disturbances.get_trace();
  const wire::TableHeader& header = *tables.get_newest().header;
  const double nominal_hz = settings.options.nominal_hz;
  const double inertia = 2 * header.kinetic_energy_mw_s() / nominal_hz;
  const auto add_margin = [&](double mw) {
    return max_evidence_ratio * mw + schedule.get_safe_surplus_mw(inertia);
  };
  const SampleIndex age = sample_index - step.onset_index;
  // A round can be faster than the relay's own phasor filter.
  if (step.mw <= add_margin(0) || (age >= -1 && age < schedule.jump_count - 1) ||
      disturbances.is_frozen(sample_index)) {
    return step.mw;
  }
  double jump_mw = 0;
  for (SampleIndex index = step.onset_index; age < jump_evidence_count && index <= sample_index;
       index += schedule.jump_count + 1) {
    jump_mw = std::max(jump_mw, bound_jump_mw(trace, index, schedule.jump_count, inertia));
  }
  if (step.mw <= jump_mw + add_margin(0)) {
    return step.mw;
  }
  // A relay that has missed the earlier rounds of an incident is asked for all of it.
  const SampleIndex first_index =
      std::max(trace.get_oldest_index(),
               sample_index -
                   (has_incident() ? std::clamp<SampleIndex>(age, ShedSchedule::standalone_count,
                                                             ShedSchedule::incident_count)
                                   : ShedSchedule::incident_count) -
                   ShedSchedule::max_fault_count);
  if (first_index > sample_index - ShedSchedule::standalone_count) {
    return step.mw;
  }
  for (SampleIndex index = first_index; index <= sample_index; ++index) {
    if (!trace.get_point(index).is_valid()) {
      return step.mw;
    }
  }
  const SwingEvidence evidence(trace, first_index,
                               {schedule.jump_count, header.load_mw(), nominal_hz,
                                *trace.find_median(&TracePoint::voltage_pu, first_index,
                                                   first_index + ShedSchedule::max_fault_count)});
  double evidence_mw = jump_mw / max_evidence_ratio;
  evidence.visit_windows(
      first_index, ShedSchedule::standalone_count, [&](SampleIndex last, int count) {
        evidence_mw = std::max(evidence_mw, evidence.measure_imbalance_mw(
                                                last, count, evidence.get_level_hz(last), inertia));
      });
  const double governor_mw = std::max(0.0, -evidence.get_level_hz(sample_index)) / nominal_hz /
                             usual_droop_pu * header.load_mw();
  return std::min(step.mw, add_margin(evidence_mw) + governor_mw);
}

void ProtectionState::command_trip(Now now, const ArmedPosition& position, const ShedStep& step,
                                   ProtectionOutput& output) {
  if (!control.may_trip_adaptively()) {
    return;
  }
  output.trip = control.command_trip(now.grid, TripMode::adaptive, position.version);
  describe_decision(position, step, *output.trip);
}

void ProtectionState::apply_step(Now now, ShedStep step, ProtectionOutput& output) {
  tables.add_shed_amount(to_sample_time(sample_index), step.mw);
  step.mw = tables.get_shed_amount_mw();
  const auto position =
      tables.get_latched().find_active_position(now.monotonic, to_sample_time(step.onset_index));
  // A table that was planned after the first openings omits them, and a loss's size does not.
  const bool is_table_too_new =
      step.rule == wire::RULE_OWN_BOUND &&
      to_grid_time(tables.get_latched().header->planned_ns()) >
          to_sample_time(step.onset_index + schedule.get_settling_count());
  if (position && !is_table_too_new && position->get_threshold_mw() <= step.mw) {
    command_trip(now, *position, step, output);
  }
  if (!is_table_too_new) {
    backup.trip_within_amount(now, to_sample_time(step.onset_index), step.mw, output.backup_trips);
    describe_backup_decisions(step, output);
  }
}

}  // namespace zomara
