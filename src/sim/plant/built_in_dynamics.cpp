#include "sim/plant/built_in_dynamics.hpp"

#include "sim/plant/true_parameters.hpp"

namespace zomara {

double BuiltInDynamics::start_simulation(const Grid& grid, std::uint64_t seed, double nominal_hz,
                                         const DynamicsInputs& inputs) {
  settings_.seed = seed;
  settings_.nominal_hz = nominal_hz;
  system_ = std::make_unique<AcSystem>(
      draw_true_parameters(grid, settings_),
      AcOperatingPoint{inputs.load_mw, inputs.injection_mw, inputs.setpoint_mw, inputs.open_lines});
  line_count_ = grid.lines.size();
  previous_voltages_pu_.assign(grid.buses.size(), 1);
  for (auto* values :
       {&outputs_.voltage_pu, &outputs_.angle_rad, &outputs_.frequency_hz, &outputs_.load_factor}) {
    values->resize(grid.buses.size());
  }
  outputs_.unit_mw.resize(grid.units.size());
  outputs_.unit_hz.resize(grid.units.size());
  outputs_.terminal_mva.resize(grid.units.size());
  return system_->get_load_scale();
}

void BuiltInDynamics::apply_inputs(const DynamicsInputs& inputs) {
  system_->set_open_lines(inputs.open_lines);
  for (std::size_t bus = 0; bus < inputs.load_mw.size(); ++bus) {
    system_->set_load_mw(to_id<BusId>(bus), inputs.load_mw[bus]);
    system_->set_injection_mw(to_id<BusId>(bus), inputs.injection_mw[bus]);
  }
  for (std::size_t index = 0; index < inputs.setpoint_mw.size(); ++index) {
    const auto unit = to_id<UnitId>(index);
    if (const std::optional<double>& setpoint_mw = inputs.setpoint_mw[index]) {
      system_->synchronize_unit(unit);
      system_->set_setpoint_mw(unit, *setpoint_mw);
    } else if (system_->is_online(unit)) {
      system_->trip_unit(unit);
    }
  }
  if (inputs.short_circuits != short_circuits_) {
    short_circuits_ = inputs.short_circuits;
    system_->set_short_circuits(short_circuits_);
  }
}

std::vector<LineFlow> BuiltInDynamics::compute_line_flows() const {
  std::vector<LineFlow> flows;
  flows.reserve(line_count_);
  for (std::size_t line = 0; line < line_count_; ++line) {
    flows.push_back(system_->compute_line_flow(line));
  }
  return flows;
}

std::optional<double> BuiltInDynamics::compute_angle_rad(BusId from_bus, BusId to_bus) const {
  return std::arg(system_->get_network_voltage_pu(from_bus) *
                  std::conj(system_->get_network_voltage_pu(to_bus)));
}

bool BuiltInDynamics::black_start_unit(UnitId unit, const DynamicsInputs& inputs) {
  apply_inputs(inputs);
  system_->black_start_unit(unit);
  return system_->is_online(unit);
}

const DynamicsOutputs& BuiltInDynamics::step_until(double until_s, const DynamicsInputs& inputs) {
  apply_inputs(inputs);
  // The plant takes no steps in a total blackout.
  constexpr double max_step_s = 0.01;
  system_->advance_time(std::min(until_s - std::exchange(time_s_, until_s), max_step_s));
  for (std::size_t index = 0; index < previous_voltages_pu_.size(); ++index) {
    const auto bus = to_id<BusId>(index);
    const Complex voltage_pu = system_->get_voltage_pu(bus);
    outputs_.voltage_pu[index] = std::sqrt(std::norm(voltage_pu));
    if (outputs_.voltage_pu[index] > 0) {
      outputs_.angle_rad[index] +=
          std::arg(voltage_pu * std::conj(std::exchange(previous_voltages_pu_[index], voltage_pu)));
    }
    outputs_.frequency_hz[index] = system_->get_bus_frequency_hz(bus);
    outputs_.load_factor[index] = system_->compute_load_factor(bus);
  }
  for (std::size_t unit = 0; unit < outputs_.unit_mw.size(); ++unit) {
    outputs_.unit_mw[unit] = system_->get_unit_mw(to_id<UnitId>(unit));
    outputs_.terminal_mva[unit] = system_->compute_terminal_mva(to_id<UnitId>(unit));
    outputs_.unit_hz[unit] = system_->get_unit_frequency_hz(to_id<UnitId>(unit));
  }
  outputs_.coi_hz = system_->get_coi_frequency_hz();
  return outputs_;
}

}  // namespace zomara
