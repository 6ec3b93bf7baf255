#pragma once

#include <memory>

#include "model/ac/governor.hpp"
#include "model/ac/motor.hpp"
#include "model/ac/power_flow.hpp"
#include "model/ac/shunt_fault.hpp"
#include "model/ac/static_load.hpp"

namespace zomara {

/// A phasor (RMS) simulation of machines, inverters and loads on an AC network. A copy is cheap,
/// and continues independently. An input applies from the current instant; the outputs show it
/// after the next `advance_time`, whose step may be 0.
///
/// Each island has its own frequency. One with no synchronous machine is dead: its voltages and
/// frequencies are 0, and its inverters trip.
///
/// `Real` is `double` for one grid, or a `simd::Vector` of floats with a grid in each lane.
template <typename Real>
class BasicAcSystem {
 public:
  using Phasor = std::complex<Real>;

  /// Starts in steady state, with each load at `get_load_scale()` times `point.load_mw`. A case
  /// with no power flow is not energized. Throws `PowerFlowError` if none has one.
  explicit BasicAcSystem(std::span<const AcCase> cases);
  BasicAcSystem(AcParameters parameters, const AcOperatingPoint& point)
      : BasicAcSystem(std::array{AcCase{std::move(parameters), point}}) {}

  /// `step_s` is at most 0.01, and may differ between calls.
  void advance_time(const Real& step_s);

  /// The demand at nominal voltage and frequency. The load scale is not applied to `mw`.
  void set_load_mw(BusId bus, Real mw) { set_input(buses_[to_index(bus)].load_mw, mw); }
  void set_injection_mw(BusId bus, Real mw) { set_input(buses_[to_index(bus)].injection_mw, mw); }
  void set_setpoint_mw(UnitId unit, Real mw) {
    if (std::optional<UnitState>& state = units_[to_index(unit)]) {
      set_input(state->setpoint_mw, mw);
    }
  }

  /// A fault through a reactance x has an `admittance_pu` of -j / x. 0 clears it.
  void set_fault_admittance(BusId bus, const Phasor& admittance_pu);

  /// Replaces all faults. The negative-sequence and zero-sequence impedances of an unbalanced fault
  /// both equal the subtransient impedance that the network has at its bus at this instant.
  void set_short_circuits(std::span<const ShuntFault> faults);

  /// Opens these indexes of `AcParameters::lines` and closes all others. A line closes at whatever
  /// angle and slip its ends have.
  void set_open_lines(std::span<const std::size_t> open_lines);

  void trip_unit(UnitId unit);

  /// Connects an offline unit at 0 MW and 0 Mvar. It has no effect in a dead island.
  void synchronize_unit(UnitId unit);

  /// Connects an offline synchronous unit to its dead island, at nominal speed and at the voltage
  /// that its bus had at the start. It has no effect in a live island.
  void black_start_unit(UnitId unit);

  Real get_load_scale() const { return load_scale_; }
  Real get_load_mw(BusId bus) const { return buses_[to_index(bus)].load_mw; }
  Real get_injection_mw(BusId bus) const { return buses_[to_index(bus)].injection_mw; }
  bool is_online(UnitId unit) const { return units_[to_index(unit)].has_value(); }

  const Islands& get_islands() const { return network_->islands; }

  /// `line` is an index of `AcParameters::lines`. An open line carries nothing.
  BasicLineFlow<Real> compute_line_flow(std::size_t line) const;

  /// False once the last synchronous machine has tripped or the voltage has diverged. Voltages and
  /// frequencies are then 0, or undefined while another lane is energized.
  bool is_energized(std::size_t lane = 0) const { return simd::to_array(is_energized_)[lane]; }

  /// The feeders' voltage against a reference that rotates at nominal frequency. It starts at 1 +
  /// 0j.
  Phasor get_voltage_pu(BusId bus) const {
    const BusState& state = buses_[to_index(bus)];
    return state.voltage_pu * state.inverse_initial_voltage * islands_[state.island].frame_rotation;
  }

  /// As `get_voltage_pu`, but on the network's base and with the angle of the power flow.
  Phasor get_network_voltage_pu(BusId bus) const {
    const BusState& state = buses_[to_index(bus)];
    return state.voltage_pu * islands_[state.island].frame_rotation;
  }

  /// Sets `voltages_pu` to `get_voltage_pu` of each bus.
  void copy_voltages(std::span<Phasor> voltages_pu) const {
    for (std::size_t bus = 0; bus < voltages_pu.size(); ++bus) {
      voltages_pu[bus] = get_voltage_pu(to_id<BusId>(bus));
    }
  }

  /// The MW that the bus's load draws, divided by its demand at nominal voltage and frequency.
  Real compute_load_factor(BusId bus) const {
    const BusState& state = buses_[to_index(bus)];
    Phasor voltage_pu = state.voltage_pu * state.tap_ratio;
    Real squared_voltage = simd::norm(voltage_pu);
    Phasor motor_current_pu =
        constants_->motor.get_admittance_pu() * (voltage_pu - state.motor.emf_pu.value);
    Real motor_factor =
        (voltage_pu * std::conj(motor_current_pu)).real() * constants_->motor_mva_per_mw;
    Real static_factor =
        squared_voltage *
        compute_static_factors(state.load, squared_voltage, bus_speeds_pu_[to_index(bus)]).first;
    return simd::select(state.load_mw < 0, simd::min(squared_voltage / min_squared_voltage, 1),
                        static_factor + state.load.motor_share * (motor_factor - static_factor));
  }

  /// The mean of the rotor speeds, weighted by the frequency divider.
  Real get_bus_frequency_hz(BusId bus) const { return to_hz(bus_speeds_pu_[to_index(bus)]); }

  /// Over the machines of all islands.
  Real get_coi_frequency_hz() const { return to_hz(coi_speed_pu_); }

  /// Rotor speed, or the bus frequency for an inverter. It is nominal for an offline unit.
  Real get_unit_frequency_hz(UnitId unit) const {
    const std::optional<UnitState>& state = units_[to_index(unit)];
    return to_hz(state ? get_speed_pu(*state) : 0);
  }

  /// Mechanical power, or an inverter's power order. It is 0 for an offline unit.
  Real get_unit_mw(UnitId unit) const {
    const std::optional<UnitState>& state = units_[to_index(unit)];
    return state ? state->get_output_mw() : 0;
  }

  /// The MW and Mvar that the unit delivers to its bus. They are 0 for an offline unit.
  Phasor compute_terminal_mva(UnitId unit) const {
    const std::optional<UnitState>& state = units_[to_index(unit)];
    if (!state || !state->machine) {
      return state ? Phasor(state->get_output_mw(), state->inverter_mvar.value) : Phasor();
    }
    // S = V conj(I), with I = -jB (E - V).
    const Phasor& voltage_pu = buses_[state->bus].voltage_pu;
    const Phasor drop_pu = state->machine->get_emf_pu() - voltage_pu;
    return voltage_pu * Phasor(drop_pu.imag(), drop_pu.real()) *
           Real(state->susceptance_pu * network_base_mva);
  }

 private:
  using Mask = simd::Mask<Real>;
  using Wide = simd::Wide<Real>;

  struct Constants {
    explicit Constants(std::span<const AcCase> cases);

    double nominal_hz;
    double nominal_rad_per_s;
    std::vector<Unit> units;  ///< Of the first lane. A unit that starts later has these values.
    LaneLines lines;
    MotorModel<Real> motor;
    Real motor_mva_per_mw;
  };

  /// The phasors of an island are relative to its centre of inertia.
  struct IslandState {
    bool has_machine = true;
    Phasor frame_rotation{1};
    Real kinetic_energy_mw_s = 0;
    Real coi_speed_pu = 0;
    Real coi_acceleration_pu_per_s = 0;
    Real damping_speed_pu = 0;
    Real damping_mw_per_pu = 0;

    Real compute_mean_speed_pu(Real step_s) const {
      return coi_speed_pu + 0.5 * step_s * coi_acceleration_pu_per_s;
    }
  };

  struct BusState {
    std::size_t island = 0;
    Phasor voltage_pu;  ///< On the network's base.
    Phasor voltage_slope;
    Phasor predicted_voltage_pu;
    Phasor inverse_initial_voltage;
    Real tap_ratio = 1;  ///< Feeder voltage over network voltage.
    Real load_mw = 0;
    Real injection_mw = 0;
    Real capacitor_mvar = 0;
    Real initial_load_mw = 0;
    /// Capacitors trip when the bus is dead, and reconnect in proportion to its highest load since.
    Real connected_capacitor_share = 1;
    Phasor fault_admittance_pu;
    BasicLoadParameters<Real> load;
    MotorState<Real> motor;

    // The Norton equivalent of all that is connected to the bus, on the network's base.
    Phasor source_current_pu;
    Real motor_current_scale = 0;
    Phasor linear_admittance_pu;
    Phasor static_admittance_pu;  ///< At nominal feeder voltage and frequency.
    Phasor constant_power_mva;    ///< Drawn from the bus.
    Phasor factorized_admittance_pu;
  };

  /// Of an online unit.
  struct UnitState {
    std::size_t bus = 0;
    Governor<Real> governor;
    Real rating_mva;
    Real setpoint_mw;
    StateVariable<Real> inverter_mvar;

    // Of a synchronous unit.
    std::optional<SynchronousMachine<Real>> machine;
    Real susceptance_pu = 0;  ///< On the network's base.
    Real kinetic_energy_mw_s = 0;
    Real damping_mw_per_pu = 0;
    bool has_black_start_governor = false;

    Real get_output_mw() const { return setpoint_mw + governor.get_response_mw(); }
  };

  /// One lane of a unit that connects.
  struct UnitConnection {
    const Unit* unit = nullptr;
    Complex bus_voltage_pu;
    Complex power_mva;
    double speed_pu = 0;
  };

  Real to_hz(Real speed_pu) const { return constants_->nominal_hz * (1 + speed_pu); }

  Real get_speed_pu(const UnitState& unit) const {
    return unit.machine ? unit.machine->get_speed_pu() : bus_speeds_pu_[unit.bus];
  }

  IslandState& get_island(const UnitState& unit) { return islands_[buses_[unit.bus].island]; }

  void set_input(Real& input, Real value) {
    has_new_inputs_ = has_new_inputs_ || input != value;
    input = value;
  }

  void connect_unit(std::size_t index, std::span<const UnitConnection> lanes);
  void update_commitment();
  /// Restores the turbine lag of each black-started unit whose island has another machine.
  void revert_black_start_governors();
  void deenergize_islands();
  void detect_divergence();
  Phasor compute_driving_point_impedance_pu(BusId bus) const;
  void update_bus_admittances();
  void advance_states(Real step_s);
  void update_sources();
  Phasor compute_admittance_pu(std::size_t index, const Phasor& voltage_pu) const;
  bool solve_by_newton();
  void factorize_network(Mask is_active);
  void solve_network(Mask is_active);
  void update_derivatives(Real slope_gain_per_s);

  std::shared_ptr<const Constants> constants_;
  std::shared_ptr<const AcNetwork<Wide>> network_;
  std::vector<IslandState> islands_;
  std::vector<BusState> buses_;
  std::vector<std::optional<UnitState>> units_;
  // Elimination subtracts nearly equal admittances, so only its results are rounded to `Real`.
  std::vector<std::complex<Wide>> wide_network_factors_;
  std::vector<Phasor> network_factors_;
  std::vector<Real> divider_factors_;
  std::vector<Phasor> solution_;
  std::vector<Real> bus_speeds_pu_;
  Real load_scale_ = 1;
  Real kinetic_energy_mw_s_ = 0;
  Real coi_speed_pu_ = 0;
  Mask is_energized_{};
  Mask has_new_inputs_{};
  bool has_new_topology_ = true;
  bool is_on_lower_branch_ = true;  ///< See `NetworkSolution`. The first solution decides it.
};

using AcSystem = BasicAcSystem<double>;

}  // namespace zomara
