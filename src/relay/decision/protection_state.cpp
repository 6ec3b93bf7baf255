#include "relay/decision/protection_state.hpp"

namespace zomara {
namespace {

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
