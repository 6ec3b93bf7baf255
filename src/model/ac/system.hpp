#pragma once

#include <memory>

#include "model/ac/governor.hpp"
#include "model/ac/motor.hpp"
#include "model/ac/power_flow.hpp"

namespace zomara {

/// A phasor (RMS) simulation of machines, inverters and loads on an AC network. A copy is cheap,
/// and continues independently. An input applies from the current instant; the outputs show it
/// after the next `advance_time`, whose step may be 0.
class AcSystem {
 public:
  /// Starts in steady state, with each load at `get_load_scale()` times `point.load_mw`.
  /// Throws `PowerFlowError`.
  AcSystem(AcParameters parameters, const AcOperatingPoint& point);

  /// `step_s` is at most 0.01, and may differ between calls.
  void advance_time(double step_s);

  /// The demand at nominal voltage and frequency. The load scale is not applied to `mw`.
  void set_load_mw(BusId bus, double mw) { set_input(buses_[to_index(bus)].load_mw, mw); }
  void set_injection_mw(BusId bus, double mw) { set_input(buses_[to_index(bus)].injection_mw, mw); }
  void set_setpoint_mw(UnitId unit, double mw) {
    set_input(units_[to_index(unit)].setpoint_mw, mw);
  }

  /// A fault through a reactance x has an `admittance_pu` of -j / x. 0 clears it.
  void set_fault_admittance(BusId bus, Complex admittance_pu);

  void trip_unit(UnitId unit);

  /// Connects an offline unit at 0 MW and 0 Mvar. It has no effect in a blackout.
  void synchronize_unit(UnitId unit);

  const AcParameters& get_parameters() const { return constants_->parameters; }
  double get_load_scale() const { return load_scale_; }
  double get_load_mw(BusId bus) const { return buses_[to_index(bus)].load_mw; }
  double get_injection_mw(BusId bus) const { return buses_[to_index(bus)].injection_mw; }
  bool is_online(UnitId unit) const { return units_[to_index(unit)].is_online; }

  /// False once the last synchronous machine has tripped or the voltage has diverged. Voltages and
  /// frequencies are then 0.
  bool is_energized() const { return kinetic_energy_mw_s_ > 0; }

  /// The feeders' voltage against a reference that rotates at nominal frequency. It starts at 1 +
  /// 0j.
  Complex get_voltage_pu(BusId bus) const {
    const BusState& state = buses_[to_index(bus)];
    return state.voltage_pu * state.inverse_initial_voltage * frame_rotation_;
  }

  /// The MW that the bus's load draws, divided by its demand at nominal voltage and frequency.
  double compute_load_factor(BusId bus) const;

  /// The mean of the rotor speeds, weighted by the frequency divider.
  double get_bus_frequency_hz(BusId bus) const { return to_hz(bus_speeds_pu_[to_index(bus)]); }
  double get_coi_frequency_hz() const { return to_hz(coi_speed_pu_); }

  /// Rotor speed, or the bus frequency for an inverter. It is nominal for an offline unit.
  double get_unit_frequency_hz(UnitId unit) const;

  /// Mechanical power, or an inverter's power order. It is 0 for an offline unit.
  double get_unit_mw(UnitId unit) const { return units_[to_index(unit)].get_output_mw(); }

 private:
  struct Constants {
    Constants(AcParameters values, const std::vector<std::size_t>& open_lines);

    AcParameters parameters;
    double nominal_rad_per_s;
    AcNetwork network;
    MotorModel motor;
  };

  struct BusState {
    Complex voltage_pu;  ///< On the network's base, relative to the centre of inertia.
    Complex voltage_slope;
    Complex predicted_voltage_pu;
    Complex inverse_initial_voltage;
    double tap_ratio = 1;  ///< Feeder voltage over network voltage.
    double load_mw = 0;
    double injection_mw = 0;
    double capacitor_mvar = 0;
    Complex fault_admittance_pu;
    MotorState motor;

    // The Norton equivalent of all that is connected to the bus, on the network's base.
    Complex source_current_pu;
    double motor_current_scale = 0;
    Complex linear_admittance_pu;
    Complex static_admittance_pu;  ///< At nominal feeder voltage and frequency.
    Complex constant_power_mva;    ///< Drawn from the bus.
    Complex factorized_admittance_pu;
  };

  struct UnitState {
    GovernorLags governor;
    bool is_online = false;
    double setpoint_mw = 0;
    std::optional<SynchronousMachine> machine;  ///< While a synchronous unit is online.
    double susceptance_pu = 0;                  ///< Of the machine, on the network's base.
    StateVariable<> inverter_mvar;

    double get_output_mw() const {
      return is_online ? setpoint_mw + governor.get_response_mw() : 0;
    }
  };

  double to_hz(double speed_pu) const { return get_parameters().nominal_hz * (1 + speed_pu); }

  void set_input(double& input, double value) {
    has_new_inputs_ |= input != value;
    input = value;
  }

  void connect_unit(std::size_t index, Complex power_mva);
  void update_commitment();
  void update_bus_admittances();
  void advance_states(double step_s);
  void update_sources();
  Complex compute_admittance_pu(std::size_t index) const;
  void factorize_network();
  void solve_network();
  void update_derivatives(double slope_gain_per_s);

  std::shared_ptr<const Constants> constants_;
  double load_scale_ = 1;
  std::vector<BusState> buses_;
  std::vector<UnitState> units_;
  std::vector<Complex> network_factors_;
  std::vector<double> divider_factors_;
  std::vector<Complex> solution_;
  std::vector<double> bus_speeds_pu_;
  double kinetic_energy_mw_s_ = 0;
  double coi_speed_pu_ = 0;
  double coi_acceleration_pu_per_s_ = 0;
  double damping_speed_pu_ = 0;
  double frame_angle_rad_ = 0;
  Complex frame_rotation_ = 1;
  bool has_new_inputs_ = true;
  bool has_new_topology_ = true;
};

}  // namespace zomara
