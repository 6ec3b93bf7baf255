#pragma once

#include <array>
#include <string_view>

#include "common/input/fleet.hpp"
#include "common/input/number_range.hpp"
#include "sim/scenario/scenario.hpp"

// The keys of a scenario file and their ranges. The parser and the writer both follow it.

namespace zomara {

// Each array is indexed by its enum.
inline constexpr std::array<std::string_view, 28> event_type_names = {"unit_trip",
                                                                      "generation_loss",
                                                                      "unit_start",
                                                                      "load_ramp",
                                                                      "load_step",
                                                                      "voltage_sag",
                                                                      "supply_interruption",
                                                                      "forced_oscillation",
                                                                      "short_circuit",
                                                                      "line_trip",
                                                                      "line_close",
                                                                      "crash",
                                                                      "pause",
                                                                      "isolate",
                                                                      "network",
                                                                      "report_storm",
                                                                      "breaker_stuck",
                                                                      "sensor_fault",
                                                                      "meter_fault",
                                                                      "control_fault",
                                                                      "local_switching",
                                                                      "set_price",
                                                                      "set_reserve_credit",
                                                                      "manual_shed",
                                                                      "restore",
                                                                      "open_dead",
                                                                      "black_start",
                                                                      "synchronize"};
inline constexpr std::array<std::string_view, 3> restart_disk_names = {"keep", "old", "empty"};
inline constexpr std::array<std::string_view, 9> sensor_state_names = {
    "healthy", "stuck", "drifting", "wild", "fuse_failure", "zeros", "repeated", "nan", "missing"};
inline constexpr std::array<std::string_view, 5> meter_state_names = {"healthy", "silent", "frozen",
                                                                      "false_trip", "gain"};

/// Calls `visit(key, field, range)` for each numeric key of `[plant]`.
template <typename Settings, typename Visitor>
void visit_plant_keys(Settings& plant, Visitor&& visit) {
  visit("model_error", plant.model_error, NumberRange{0, 2.5});
  visit("frequency_noise_hz", plant.frequency_noise_hz, NumberRange{0, 1});
  visit("load_voltage_exponent", plant.load_voltage_exponent, NumberRange{0, 5});
  visit("line_status_share", plant.line_status_share, NumberRange{0, 1});
  visit("inertia_scale", plant.inertia_scale, NumberRange{0.25, 4});
  visit("voltage_noise_pu", plant.voltage_noise_pu, NumberRange{0, 0.1});
  visit("state_of_charge", plant.state_of_charge, NumberRange{0, 1});
  visit("line_reactance_scale", plant.line_reactance_scale, NumberRange{0.25, 4});
  visit("filter_cycles", plant.filter_cycles, NumberRange{0.5, 20});
  visit("frames_per_s", plant.frames_per_s, NumberRange{25, 120});
  visit("frame_latency_ms", plant.frame_latency_ms, NumberRange{0, 100});
  visit("sample_delay_ms", plant.sample_delay_ms, NumberRange{0, 1000});
  visit("frequency_resolution_hz", plant.frequency_resolution_hz, NumberRange{0, 1});
  visit("min_breaker_time_ms", plant.min_breaker_time_ms, NumberRange{20, 1000});
  visit("max_breaker_time_ms", plant.max_breaker_time_ms, NumberRange{20, 1000});
  visit("telemetry_period_s", plant.telemetry_period_s, NumberRange{0.1, 60});
  visit("telemetry_delay_s", plant.telemetry_delay_s, NumberRange{0, 60});
}

/// Calls `visit(key, field, maximum)` for each key of `[servers]`.
template <typename Counts, typename Visitor>
void visit_server_keys(Counts& counts, Visitor&& visit) {
  visit("concentrator_count", counts.concentrator_count, max_server_count);
  visit("coordinator_count", counts.coordinator_count, 9);
  visit("store_count", counts.store_count, 7);
}

/// Calls one method of `visitor` for each key that `event.type` has, besides `at_s` and `type`.
template <typename Event, typename Visitor>
void visit_event_keys(Event& event, Visitor& visitor) {
  constexpr NumberRange positive_mw{0.001, 1e6};
  constexpr NumberRange percent{0, 100};
  constexpr NumberRange delay_ms{0, 10'000};
  switch (event.type) {
    case EventType::unit_trip:
    case EventType::black_start:
      visitor.visit_unit();
      break;
    case EventType::generation_loss:
      visitor.visit_substation();
      visitor.visit_number("mw", event.mw, positive_mw);
      break;
    case EventType::unit_start:
      visitor.visit_unit();
      visitor.visit_number("mw", event.mw, NumberRange{-1e6, 1e6});
      visitor.visit_ramp_duration();
      break;
    case EventType::load_ramp:
      visitor.visit_relays();
      visitor.visit_number("factor", event.factor, NumberRange{-10, 10});
      visitor.visit_ramp_duration();
      break;
    case EventType::load_step:
      visitor.visit_substation();
      visitor.visit_number("mw", event.mw, NumberRange{-1e6, 1e6});
      break;
    case EventType::voltage_sag:
      visitor.visit_substation();
      visitor.visit_number("voltage_pu", event.voltage_pu, NumberRange{0, 1});
      visitor.visit_optional_number("phase_deg", event.phase_deg, NumberRange{-180, 180});
      visitor.visit_optional_number("recovery_s", event.recovery_s, NumberRange{0, 600});
      visitor.visit_fault_duration();
      break;
    case EventType::forced_oscillation:
      visitor.visit_substation();
      visitor.visit_number("amplitude_hz", event.amplitude_hz, NumberRange{0, 5});
      visitor.visit_number("period_s", event.period_s, NumberRange{0.05, 600});
      visitor.visit_fault_duration();
      break;
    case EventType::supply_interruption:
      visitor.visit_substation();
      visitor.visit_optional_number("decay_hz_per_s", event.decay_hz_per_s, NumberRange{0, 1000});
      visitor.visit_fault_duration();
      break;
    case EventType::short_circuit:
      visitor.visit_substation();
      visitor.visit_choice("phases", event.phases, fault_phases_names);
      visitor.visit_optional_number("resistance_pu", event.resistance_pu, NumberRange{0, 1000});
      visitor.visit_optional_number("reactance_pu", event.reactance_pu, NumberRange{0, 1000});
      visitor.visit_fault_duration();
      break;
    case EventType::line_trip:
    case EventType::line_close:
    case EventType::synchronize:
      visitor.visit_line();
      break;
    case EventType::crash:
      visitor.visit_relays_or_nodes();
      visitor.visit_fault_duration();
      visitor.visit_choice("disk", event.disk, restart_disk_names);
      break;
    case EventType::pause:
      visitor.visit_relays_or_nodes();
      visitor.visit_fault_duration();
      break;
    case EventType::isolate:
      visitor.visit_relays_or_nodes();
      visitor.visit_fault_duration();
      visitor.visit_choice("direction", event.direction, direction_names);
      break;
    case EventType::network:
      visitor.visit_optional_number("loss_percent", event.loss_percent, percent);
      visitor.visit_optional_number("duplicate_percent", event.duplicate_percent, percent);
      visitor.visit_optional_number("delay_ms", event.delay_ms, delay_ms);
      visitor.visit_optional_number("jitter_ms", event.jitter_ms, delay_ms);
      visitor.visit_optional_number("link_kbit_s", event.link.kbit_s, NumberRange{1, 1e8});
      visitor.visit_optional_number("link_queue_ms", event.link.queue_ms, NumberRange{1, 10'000});
      visitor.visit_optional_number("link_loss_percent", event.link.loss_percent, percent);
      visitor.visit_optional_number("link_burst_ms", event.link.burst_ms, delay_ms);
      visitor.visit_fault_duration();
      break;
    case EventType::report_storm:
      visitor.visit_number("factor", event.factor, NumberRange{1, 100});
      visitor.visit_fault_duration();
      break;
    case EventType::breaker_stuck:
      visitor.visit_relays();
      visitor.visit_fault_duration();
      break;
    case EventType::sensor_fault:
      visitor.visit_relays();
      visitor.visit_choice("state", event.state, sensor_state_names);
      if (is_detectable(event.state)) {
        visitor.visit_optional_number("magnitude", event.magnitude, NumberRange{-50, 50});
      } else {
        visitor.visit_number("magnitude", event.magnitude, NumberRange{-50, 50});
      }
      visitor.visit_fault_duration();
      break;
    case EventType::meter_fault:
      visitor.visit_unit();
      visitor.visit_choice("state", event.meter_state, meter_state_names);
      if (event.meter_state == MeterState::gain) {
        visitor.visit_number("magnitude", event.magnitude, NumberRange{-1000, 1000});
      } else {
        visitor.visit_optional_number("magnitude", event.magnitude, NumberRange{-1000, 1000});
      }
      visitor.visit_fault_duration();
      break;
    case EventType::control_fault:
      visitor.visit_unit();
      visitor.visit_optional_number("magnitude", event.magnitude, NumberRange{0, 1});
      visitor.visit_optional_number("delay_ms", event.delay_ms, delay_ms);
      visitor.visit_fault_duration();
      break;
    case EventType::local_switching:
      visitor.visit_relays();
      visitor.visit_boolean("is_open", event.is_open);
      break;
    case EventType::set_price:
      visitor.visit_relays();
      visitor.visit_number("continuity_price", event.continuity_price, NumberRange{0, 1e9});
      break;
    case EventType::set_reserve_credit:
      visitor.visit_number("factor", event.factor, NumberRange{0, 1});
      break;
    case EventType::manual_shed:
      visitor.visit_number("mw", event.mw, positive_mw);
      break;
    case EventType::restore:
    case EventType::open_dead:
      break;
  }
}

}  // namespace zomara
