#include "model/ac/system.hpp"

#include <numbers>
#include <utility>

namespace zomara {
namespace {

/// Below 0.7 pu, static loads and sources of constant power are constant impedances.
constexpr double min_squared_voltage = 0.7 * 0.7;

/// Nothing saturates, so a self-excited grid would diverge. It is a blackout at 2.5 pu instead.
constexpr double max_squared_voltage = 2.5 * 2.5;

/// An iteration contracts the error about tenfold, so the last one leaves about 1e-5 pu.
constexpr double max_final_correction_pu = 1e-4;
constexpr int max_iteration_count = 60;
constexpr int iterations_per_factorization = 3;

/// Slopes are averaged over this time, because a shorter step would amplify the solver's error.
constexpr double min_slope_interval_s = 0.002;

/// The lag with which an inverter follows its Mvar schedule.
constexpr double inverter_voltage_time_s = 0.2;

/// Returns ln v, within 1e-5 from 0.7 to 1.4 pu. With `approximate_exp` it replaces `std::pow`,
/// which would take half of the time of a step.
inline double approximate_log_voltage(double squared_voltage) {
  const double ratio = (squared_voltage - 1) / (squared_voltage + 1);
  const double square = ratio * ratio;
  return ratio * (1 + square * (1.0 / 3) + square * square * (1.0 / 5 + square * (1.0 / 7)));
}

inline double approximate_exp(double value) {
  const double square = value * value;
  return 1 + value + square * (0.5 + value * (1.0 / 6) + square * (1.0 / 24 + value * (1.0 / 120)));
}

/// The static load's conductance and susceptance, each relative to its nominal value.
inline std::pair<double, double> compute_static_factors(const LoadParameters& load,
                                                        double squared_voltage, double speed_pu) {
  const double log_voltage =
      approximate_log_voltage(std::max(squared_voltage, min_squared_voltage));
  return {approximate_exp((load.active_voltage_exponent - 2) * log_voltage) *
              (1 + load.active_frequency_gain * speed_pu),
          approximate_exp((load.reactive_voltage_exponent - 2) * log_voltage) *
              (1 + load.reactive_frequency_gain * speed_pu)};
}

}  // namespace

AcSystem::Constants::Constants(AcParameters values, const std::vector<std::size_t>& open_lines)
    : parameters(std::move(values)),
      nominal_rad_per_s(2 * std::numbers::pi * parameters.nominal_hz),
      network(parameters, open_lines),
      motor(parameters.motor, nominal_rad_per_s) {}

AcSystem::AcSystem(AcParameters parameters, const AcOperatingPoint& point)
    : constants_(std::make_shared<Constants>(std::move(parameters), point.open_lines)),
      solution_(point.load_mw.size()),
      bus_speeds_pu_(point.load_mw.size()) {
  const PowerFlow flow = solve_power_flow(get_parameters(), constants_->network, point);
  load_scale_ = flow.load_scale;
  buses_.reserve(flow.voltages_pu.size());
  for (const Complex voltage_pu : flow.voltages_pu) {
    const std::size_t index = buses_.size();
    const double tap_ratio = 1 / std::abs(voltage_pu);
    buses_.push_back({.voltage_pu = voltage_pu,
                      .inverse_initial_voltage = invert_complex(voltage_pu),
                      .tap_ratio = tap_ratio,
                      .load_mw = point.load_mw[index] * load_scale_,
                      .injection_mw = point.get_injection_mw(index),
                      .capacitor_mvar = flow.capacitor_mvar[index],
                      .motor = constants_->motor.make_steady_state(voltage_pu * tap_ratio)});
  }
  units_.reserve(point.output_mw.size());
  for (const Unit& unit : get_parameters().units) {
    const std::size_t index = units_.size();
    units_.push_back({GovernorLags(unit)});
    if (const std::optional<double>& output_mw = point.output_mw[index]) {
      const double voltage_pu = std::abs(flow.voltages_pu[to_index(unit.bus)]);
      connect_unit(index, {*output_mw, point.get_reactive_share(index) * unit.rating_mva *
                                           compute_scheduled_reactive_pu(voltage_pu)});
    }
  }
  update_commitment();
  if (!is_energized()) {
    throw PowerFlowError(
        "at least one synchronous machine must be online, because inverters follow the grid");
  }
  advance_time(0);
}

void AcSystem::connect_unit(std::size_t index, Complex power_mva) {
  const Unit& unit = get_parameters().units[index];
  const std::size_t bus = to_index(unit.bus);
  UnitState& state = units_[index] = {GovernorLags(unit), true, power_mva.real()};
  if (unit.is_synchronous()) {
    state.machine.emplace(unit, buses_[bus].voltage_pu, power_mva / unit.rating_mva,
                          bus_speeds_pu_[bus]);
    state.susceptance_pu = unit.rating_mva / (network_base_mva * state.machine->get_reactance_pu());
  } else {
    // The decay of the closed voltage loop at a short-circuit ratio of 1.
    state.inverter_mvar = {power_mva.imag(), (1 + 1 / voltage_droop_pu) / inverter_voltage_time_s};
  }
}

void AcSystem::trip_unit(UnitId unit) {
  units_[to_index(unit)] = {GovernorLags(get_parameters().units[to_index(unit)])};
  update_commitment();
}

void AcSystem::synchronize_unit(UnitId unit) {
  if (is_energized() && !is_online(unit)) {
    connect_unit(to_index(unit), 0);
    update_commitment();
  }
}

void AcSystem::set_fault_admittance(BusId bus, Complex admittance_pu) {
  buses_[to_index(bus)].fault_admittance_pu = admittance_pu;
  has_new_inputs_ = has_new_topology_ = true;
}

void AcSystem::update_commitment() {
  has_new_inputs_ = has_new_topology_ = true;
  divider_factors_ = constants_->network.susceptance;
  kinetic_energy_mw_s_ = 0;
  for (std::size_t index = 0; index < units_.size(); ++index) {
    const Unit& unit = get_parameters().units[index];
    divider_factors_[to_index(unit.bus)] += units_[index].susceptance_pu;
    kinetic_energy_mw_s_ += units_[index].machine ? unit.get_kinetic_energy_mw_s() : 0;
  }
  if (is_energized()) {
    constants_->network.solver.factorize_matrix(divider_factors_,
                                                [](double entry) { return 1 / entry; });
    return;
  }
  for (UnitState& unit : units_) {
    unit.is_online = false;
  }
  for (BusState& bus : buses_) {
    bus.voltage_pu = 0;
  }
  coi_speed_pu_ = -1;
  std::ranges::fill(bus_speeds_pu_, coi_speed_pu_);
}

void AcSystem::advance_time(double step_s) {
  if (!is_energized()) {
    return;
  }
  if (std::exchange(has_new_inputs_, false)) {
    update_bus_admittances();
    solve_network();
    update_derivatives(0);
  }
  if (step_s > 0) {
    advance_states(step_s);
    solve_network();
    update_derivatives(1 / std::max(step_s, min_slope_interval_s));
  }
  const auto is_bounded = [](const BusState& bus) {
    return std::norm(bus.voltage_pu) < max_squared_voltage;
  };
  if (!std::ranges::all_of(buses_, is_bounded)) {
    for (UnitState& unit : units_) {
      unit.machine.reset();
    }
    update_commitment();
  }
}

void AcSystem::update_bus_admittances() {
  const AcParameters& parameters = get_parameters();
  const MotorModel& motor = constants_->motor;
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    BusState& bus = buses_[index];
    const LoadParameters& load = parameters.loads[index];
    const double load_mw = std::max(0.0, bus.load_mw);
    const double motor_mva = load_mw * load.motor_share / parameters.motor.load_factor;
    const double static_mvar =
        load_mw * load.mvar_per_mw - motor_mva * motor.get_nominal_reactive_pu();
    const double pu_per_mva = bus.tap_ratio * bus.tap_ratio / network_base_mva;
    bus.motor_current_scale = motor_mva * bus.tap_ratio / network_base_mva;
    bus.static_admittance_pu = pu_per_mva * Complex(load_mw * (1 - load.motor_share), -static_mvar);
    bus.linear_admittance_pu =
        bus.fault_admittance_pu +
        pu_per_mva * (motor_mva * motor.get_admittance_pu() + Complex(0, bus.capacitor_mvar));
  }
  for (std::size_t index = 0; index < units_.size(); ++index) {
    buses_[to_index(parameters.units[index].bus)].linear_admittance_pu -=
        Complex(0, units_[index].susceptance_pu);
  }
}

void AcSystem::advance_states(double step_s) {
  const double frame_speed_pu = coi_speed_pu_ + 0.5 * step_s * coi_acceleration_pu_per_s_;
  frame_angle_rad_ += constants_->nominal_rad_per_s * step_s * frame_speed_pu;
  frame_rotation_ = std::polar(1.0, frame_angle_rad_);
  for (UnitState& unit : units_) {
    if (!unit.is_online) {
      continue;
    }
    unit.governor.advance_time(step_s);
    if (unit.machine) {
      unit.machine->advance_time(step_s, constants_->nominal_rad_per_s, frame_speed_pu);
    } else {
      unit.inverter_mvar.advance_time(step_s);
    }
  }
  for (BusState& bus : buses_) {
    bus.motor.emf_pu.advance_time(step_s);
    bus.motor.speed_pu.advance_time(step_s);
    bus.predicted_voltage_pu = bus.voltage_pu += step_s * bus.voltage_slope;
  }
}

/// Computes all that depends on the states but not on the voltages.
void AcSystem::update_sources() {
  const Complex motor_admittance_pu = constants_->motor.get_admittance_pu();
  for (BusState& bus : buses_) {
    bus.source_current_pu = bus.motor_current_scale * motor_admittance_pu * bus.motor.emf_pu.value;
    // A bus whose feeders export is a source of constant power.
    bus.constant_power_mva = std::min(0.0, bus.load_mw) - bus.injection_mw;
  }
  std::ranges::fill(bus_speeds_pu_, 0);
  double momentum = 0;
  double damping_mw = 0;
  double damping_mw_per_pu = 0;
  for (std::size_t index = 0; index < units_.size(); ++index) {
    const Unit& unit = get_parameters().units[index];
    const UnitState& state = units_[index];
    BusState& bus = buses_[to_index(unit.bus)];
    if (state.machine) {
      const Complex emf_pu = state.machine->get_emf_pu();
      const double speed_pu = state.machine->get_speed_pu();
      bus.source_current_pu += state.susceptance_pu * Complex(emf_pu.imag(), -emf_pu.real());
      bus_speeds_pu_[to_index(unit.bus)] += state.susceptance_pu * speed_pu;
      momentum += unit.get_kinetic_energy_mw_s() * speed_pu;
      damping_mw += unit.damping_pu * unit.rating_mva * speed_pu;
      damping_mw_per_pu += unit.damping_pu * unit.rating_mva;
    } else {
      bus.constant_power_mva -= Complex(state.get_output_mw(), state.inverter_mvar.value);
    }
  }
  constants_->network.solver.solve_in_place(divider_factors_, bus_speeds_pu_);
  coi_speed_pu_ = momentum / kinetic_energy_mw_s_;
  damping_speed_pu_ = damping_mw_per_pu > 0 ? damping_mw / damping_mw_per_pu : 0;
}

inline Complex AcSystem::compute_admittance_pu(std::size_t index) const {
  const BusState& bus = buses_[index];
  const double squared_tap = bus.tap_ratio * bus.tap_ratio;
  const double squared_voltage = std::norm(bus.voltage_pu) * squared_tap;
  const auto [active, reactive] =
      compute_static_factors(get_parameters().loads[index], squared_voltage, bus_speeds_pu_[index]);
  Complex admittance_pu =
      bus.linear_admittance_pu +
      Complex(active * bus.static_admittance_pu.real(), reactive * bus.static_admittance_pu.imag());
  if (bus.constant_power_mva != 0.0) {
    admittance_pu +=
        std::conj(bus.constant_power_mva) *
        (squared_tap / (network_base_mva * std::max(squared_voltage, min_squared_voltage)));
  }
  return admittance_pu;
}

void AcSystem::factorize_network() {
  network_factors_ = constants_->network.admittance;
  for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
    network_factors_[bus] += buses_[bus].factorized_admittance_pu = compute_admittance_pu(bus);
  }
  constants_->network.solver.factorize_matrix(network_factors_, invert_complex);
}

/// A fixed-point iteration: the change of each bus's admittance since the factorization is a
/// current source. Every load is an impedance at low voltage, so the iterates stay bounded. At the
/// nose of a voltage collapse they converge slowly, and the next step continues from the last one.
void AcSystem::solve_network() {
  update_sources();
  for (int iteration = 1; iteration <= max_iteration_count; ++iteration) {
    if (std::exchange(has_new_topology_, false) || iteration % iterations_per_factorization == 0) {
      factorize_network();
    }
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      const BusState& bus = buses_[index];
      solution_[index] =
          bus.source_current_pu +
          (bus.factorized_admittance_pu - compute_admittance_pu(index)) * bus.voltage_pu;
    }
    constants_->network.solver.solve_in_place(network_factors_, solution_);
    // Under-relaxation damps the alternating iterates that a source at a weak bus causes.
    const double relaxation = iteration > 2 * iterations_per_factorization ? 0.5 : 1;
    double squared_correction = 0;
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      const Complex correction_pu = solution_[index] - buses_[index].voltage_pu;
      squared_correction = std::max(squared_correction, std::norm(correction_pu));
      buses_[index].voltage_pu += relaxation * correction_pu;
    }
    if (squared_correction < max_final_correction_pu * max_final_correction_pu) {
      return;
    }
  }
}

void AcSystem::update_derivatives(double slope_gain_per_s) {
  const double nominal_hz = get_parameters().nominal_hz;
  const DerivativeContext context{constants_->nominal_rad_per_s, coi_speed_pu_, damping_speed_pu_,
                                  slope_gain_per_s};
  for (BusState& bus : buses_) {
    bus.voltage_slope += slope_gain_per_s * (bus.voltage_pu - bus.predicted_voltage_pu);
    constants_->motor.update_derivatives(bus.motor, bus.voltage_pu * bus.tap_ratio, context);
  }
  double momentum_rate = 0;
  for (std::size_t index = 0; index < units_.size(); ++index) {
    UnitState& state = units_[index];
    if (!state.is_online) {
      continue;
    }
    const Unit& unit = get_parameters().units[index];
    const Complex voltage_pu = buses_[to_index(unit.bus)].voltage_pu;
    const double deviation_hz = get_unit_frequency_hz(to_id<UnitId>(index)) - nominal_hz;
    state.governor.update_derivatives(
        compute_droop_response_mw(unit, state.setpoint_mw, deviation_hz, nominal_hz),
        slope_gain_per_s);
    if (state.machine) {
      state.machine->update_derivatives(voltage_pu, state.get_output_mw() / unit.rating_mva,
                                        context);
      momentum_rate += unit.get_kinetic_energy_mw_s() * state.machine->get_acceleration_pu_per_s();
    } else {
      const double scheduled_mvar =
          unit.rating_mva * compute_scheduled_reactive_pu(std::sqrt(std::norm(voltage_pu)));
      state.inverter_mvar.set_derivative(
          (scheduled_mvar - state.inverter_mvar.value) / inverter_voltage_time_s, slope_gain_per_s);
    }
  }
  coi_acceleration_pu_per_s_ = momentum_rate / kinetic_energy_mw_s_;
}

double AcSystem::compute_load_factor(BusId bus) const {
  const BusState& state = buses_[to_index(bus)];
  const LoadParameters& load = get_parameters().loads[to_index(bus)];
  const Complex voltage_pu = state.voltage_pu * state.tap_ratio;
  const double squared_voltage = std::norm(voltage_pu);
  if (state.load_mw < 0) {
    return std::min(1.0, squared_voltage / min_squared_voltage);
  }
  const Complex motor_current_pu =
      constants_->motor.get_admittance_pu() * (voltage_pu - state.motor.emf_pu.value);
  const double motor_factor =
      (voltage_pu * std::conj(motor_current_pu)).real() / get_parameters().motor.load_factor;
  const double static_factor =
      squared_voltage *
      compute_static_factors(load, squared_voltage, bus_speeds_pu_[to_index(bus)]).first;
  return static_factor + load.motor_share * (motor_factor - static_factor);
}

double AcSystem::get_unit_frequency_hz(UnitId unit) const {
  const UnitState& state = units_[to_index(unit)];
  if (state.machine) {
    return to_hz(state.machine->get_speed_pu());
  }
  return state.is_online ? get_bus_frequency_hz(get_parameters().units[to_index(unit)].bus)
                         : to_hz(0);
}

}  // namespace zomara
