#include "sim/plant/unit_actuators.hpp"

#include <cmath>

#include "sim/plant/true_parameters.hpp"

namespace zomara {
namespace {

/// As for the other time constants of a unit.
constexpr double time_constant_error = 0.25;

/// The record omits a change of less than this share of `max_mw`.
constexpr double record_resolution_share = 0.002;

}  // namespace

UnitActuators::UnitActuators(const Grid& grid, const PlantSettings& settings) : grid_(grid) {
  Random random = make_plant_random(settings, PlantStream::unit_actuators);
  const auto draw_time_s = [&](double nameplate_s) {
    return nameplate_s * (1 + settings.model_error *
                                  random.draw_uniform(-time_constant_error, time_constant_error));
  };
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    if (const Unit& unit = grid.units[index]; unit.control != UnitControl::none) {
      actuators_.push_back({to_id<UnitId>(index), UnitCommandLatch(unit, settings.nominal_hz),
                            draw_time_s(unit.servo_time_s), draw_time_s(unit.turbine_time_s),
                            settings.state_of_charge * unit.energy_mwh});
    }
  }
}

ControlFault UnitActuators::merge_faults(GridTime time, UnitId unit) const {
  ControlFault merged{unit, 1};
  for (const auto& [event, end_time] : faults_) {
    if (event.unit == unit && time <= end_time) {
      merged.share = std::min(merged.share, event.share);
      merged.delay_s = std::max(merged.delay_s, event.delay_s);
    }
  }
  return merged;
}

Duration UnitActuators::get_delay(GridTime time, UnitId unit) const {
  return unit_control_delay + from_seconds(merge_faults(time, unit).delay_s);
}

bool UnitActuators::add_command(GridTime time, const UnitCommand& command, double frequency_hz) {
  const auto actuator = std::ranges::find(actuators_, command.unit, &Actuator::unit);
  if (actuator == actuators_.end()) {
    return false;
  }
  actuator->latch.add_command(time, command, frequency_hz);
  return actuator->latch.is_tripping(time) && merge_faults(time, command.unit).share > 0;
}

void UnitActuators::start_fault(GridTime time, const ControlFault& fault) {
  faults_.push_back({fault, time + from_seconds(fault.duration_s)});
}

UnitOutputs UnitActuators::apply_offsets(GridTime time, Duration step, UnitOutputs setpoints_mw) {
  for (Actuator& actuator : actuators_) {
    std::optional<double>& setpoint_mw = setpoints_mw[to_index(actuator.unit)];
    if (!setpoint_mw) {
      actuator.latch.clear_offset();
      actuator.servo_mw = actuator.turbine_mw = 0;
      continue;
    }
    const Unit& unit = grid_[actuator.unit];
    const double demand_mw =
        merge_faults(time, actuator.unit).share * std::clamp(actuator.latch.get_offset_mw(time),
                                                             unit.get_min_mw() - *setpoint_mw,
                                                             unit.max_mw - *setpoint_mw);
    actuator.servo_mw -=
        (demand_mw - actuator.servo_mw) * std::expm1(-to_seconds(step) / actuator.servo_time_s);
    actuator.turbine_mw -= (actuator.servo_mw - actuator.turbine_mw) *
                           std::expm1(-to_seconds(step) / actuator.turbine_time_s);
    actuator.delivered_mw = std::clamp(actuator.turbine_mw, unit.get_min_mw() - *setpoint_mw,
                                       unit.max_mw - *setpoint_mw);
    *setpoint_mw += actuator.delivered_mw;
  }
  return setpoints_mw;
}

std::vector<UnitId> UnitActuators::drain_energy(const std::vector<double>& unit_mw) {
  std::vector<UnitId> empty_units;
  for (Actuator& actuator : actuators_) {
    const Unit& unit = grid_[actuator.unit];
    if (unit.energy_mwh == 0) {
      continue;
    }
    const double mw = unit_mw[to_index(actuator.unit)];
    actuator.energy_mwh = std::clamp(actuator.energy_mwh - mw * to_seconds(sample_period) / 3600,
                                     0.0, unit.energy_mwh);
    if (actuator.energy_mwh == 0 && mw > record_resolution_share * unit.max_mw) {
      empty_units.push_back(actuator.unit);
    }
  }
  return empty_units;
}

void UnitActuators::complete_samples(GridTime time, std::vector<UnitSample>& samples) const {
  for (const Actuator& actuator : actuators_) {
    UnitSample& sample = samples[to_index(actuator.unit)];
    sample.offset_mw = static_cast<float>(actuator.latch.get_offset_mw(time));
    sample.has_trip_command = actuator.latch.has_trip_command(time);
    if (grid_[actuator.unit].energy_mwh > 0) {
      sample.energy_mwh = static_cast<float>(actuator.energy_mwh);
    }
  }
}

void UnitActuators::record_changes(GridTime time, std::vector<UnitCommandRecord>& rows) {
  for (Actuator& actuator : actuators_) {
    const UnitCommandRecord row{time,
                                actuator.unit,
                                false,
                                actuator.latch.get_offset_mw(time),
                                actuator.delivered_mw,
                                actuator.energy_mwh};
    if (std::max(std::abs(row.offset_mw - actuator.row.offset_mw),
                 std::abs(row.delivered_mw - actuator.row.delivered_mw)) >
        record_resolution_share * grid_[actuator.unit].max_mw) {
      rows.push_back(actuator.row = row);
    }
  }
}

}  // namespace zomara
