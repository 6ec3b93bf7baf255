#include "sim/scenario/plant_schedule.hpp"

namespace zomara {
namespace {

void append_plant_events(const ScenarioEvent& event, const std::vector<FeederId>& feeders,
                         GridTime start, GridTime end, std::vector<SchedulePlantEvent>& schedule) {
  const double ramp_s = event.duration_s.value_or(0);
  switch (event.type) {
    case EventType::unit_trip:
      schedule.push_back({start, UnitTrip{event.unit}});
      break;
    case EventType::generation_loss:
      schedule.push_back({start, GenerationLoss{event.substation, event.mw}});
      break;
    case EventType::unit_start:
      schedule.push_back({start, UnitStart{event.unit, event.mw, ramp_s}});
      break;
    case EventType::load_ramp:
      schedule.push_back({start, LoadRamp{feeders, event.factor, ramp_s}});
      break;
    case EventType::load_step:
      schedule.push_back({start, LoadStep{event.substation, event.mw}});
      break;
    case EventType::voltage_sag:
      schedule.push_back({start, VoltageSag{event.substation, event.voltage_pu, event.phase_deg,
                                            to_seconds(end - start), event.recovery_s}});
      break;
    case EventType::forced_oscillation:
      schedule.push_back({start, ForcedOscillation{event.substation, event.amplitude_hz,
                                                   event.period_s, to_seconds(end - start)}});
      break;
    case EventType::supply_interruption:
      schedule.push_back({start, SupplyInterruption{event.substation, event.decay_hz_per_s,
                                                    to_seconds(end - start)}});
      break;
    case EventType::short_circuit:
      schedule.push_back({start, ShortCircuit{{event.substation, event.phases, event.resistance_pu,
                                               event.reactance_pu},
                                              to_seconds(end - start)}});
      break;
    case EventType::line_trip:
    case EventType::line_close:
      schedule.push_back({start, LineSwitching{event.line, event.type == EventType::line_trip}});
      break;
    case EventType::synchronize:
      schedule.push_back({start, Synchronization{event.line}});
      break;
    case EventType::black_start:
      schedule.push_back({start, BlackStart{event.unit}});
      break;
    case EventType::breaker_stuck:
      schedule.push_back({start, BreakerStuck{feeders, true}});
      schedule.push_back({end, BreakerStuck{feeders, false}});
      break;
    case EventType::sensor_fault:
      schedule.push_back({start, SensorFault{feeders, event.state, event.magnitude}});
      schedule.push_back({end, SensorFault{feeders, SensorState::healthy}});
      break;
    case EventType::meter_fault:
      schedule.push_back({start, MeterFault{event.unit, event.meter_state, event.magnitude,
                                            to_seconds(end - start)}});
      break;
    case EventType::control_fault:
      schedule.push_back({start, ControlFault{event.unit, event.magnitude, event.delay_ms / 1000,
                                              to_seconds(end - start)}});
      break;
    case EventType::local_switching:
      for (const FeederId feeder : feeders) {
        schedule.push_back({start, LocalSwitching{feeder, event.is_open}});
      }
      break;
    default:
      break;
  }
}

/// Counts overlapping faults, and removes from a fault's end the feeders that still have one.
void merge_overlap(std::vector<FeederId>& feeders, bool is_start, std::vector<int>& fault_counts) {
  for (const FeederId feeder : feeders) {
    fault_counts[to_index(feeder)] += is_start ? 1 : -1;
  }
  if (!is_start) {
    std::erase_if(feeders, [&](FeederId feeder) { return fault_counts[to_index(feeder)] > 0; });
  }
}

}  // namespace

std::vector<SchedulePlantEvent> make_plant_schedule(
    const Scenario& scenario, const std::vector<std::vector<FeederId>>& selections,
    GridTime time_zero) {
  std::vector<SchedulePlantEvent> schedule;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const ScenarioEvent& event = scenario.events[index];
    append_plant_events(event, selections[index], time_zero + from_seconds(event.at_s),
                        time_zero + from_seconds(scenario.get_end_s(event)), schedule);
  }
  std::ranges::stable_sort(schedule, {}, &SchedulePlantEvent::time);
  std::vector<int> stuck_counts(scenario.grid->feeders.size());
  std::vector<int> sensor_fault_counts = stuck_counts;
  for (SchedulePlantEvent& entry : schedule) {
    if (auto* stuck = std::get_if<BreakerStuck>(&entry.event)) {
      merge_overlap(stuck->feeders, stuck->is_stuck, stuck_counts);
    } else if (auto* sensor = std::get_if<SensorFault>(&entry.event)) {
      merge_overlap(sensor->feeders, sensor->state != SensorState::healthy, sensor_fault_counts);
    }
  }
  return schedule;
}

}  // namespace zomara
