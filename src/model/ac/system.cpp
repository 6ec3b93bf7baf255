#include "model/ac/system.hpp"

#include <numbers>
#include <utility>

#include <boost/range/adaptor/filtered.hpp>
#include <boost/range/adaptor/transformed.hpp>

#include "model/ac/newton_solver.hpp"

namespace zomara {
namespace {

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

/// Any shunt keeps the matrices of a dead island regular. It carries no current.
constexpr double dead_bus_admittance_pu = 1;

template <typename State>
auto select_online(std::vector<std::optional<State>>& units) {
  return units | boost::adaptors::filtered([](const auto& unit) { return unit.has_value(); }) |
         boost::adaptors::transformed([](std::optional<State>& unit) -> State& { return *unit; });
}

template <typename Real>
Real compute_mean(Real weighted_sum, Real total_weight) {
  return simd::select(total_weight > 0, weighted_sum / total_weight, 0);
}

/// A case that has a power flow.
struct SolvedCase {
  const AcParameters& parameters;
  const AcOperatingPoint& point;
  const PowerFlow& flow;
};

}  // namespace

template <typename Real>
BasicAcSystem<Real>::Constants::Constants(std::span<const AcCase> cases)
    : nominal_hz(cases.front().parameters.nominal_hz),
      nominal_rad_per_s(2 * std::numbers::pi * nominal_hz),
      units(cases.front().parameters.units),
      lines(get_lane_lines(cases)),
      motor(simd::gather_lanes<Real>(cases,
                                     [this](const AcCase& lane) {
                                       return MotorModel<double>(lane.parameters.motor,
                                                                 nominal_rad_per_s);
                                     })),
      motor_mva_per_mw(simd::gather_lanes<Real>(
          cases, [](const AcCase& lane) { return 1 / lane.parameters.motor.load_factor; })) {}

template <typename Real>
BasicAcSystem<Real>::BasicAcSystem(std::span<const AcCase> cases)
    : constants_(std::make_shared<Constants>(cases)),
      network_(std::make_shared<AcNetwork<Wide>>(cases)),
      islands_(1),
      buses_(cases.front().point.load_mw.size()),
      units_(constants_->units.size()),
      solution_(buses_.size()),
      bus_speeds_pu_(buses_.size()) {
  const std::vector<std::optional<PowerFlow>> flows = solve_power_flows(*network_, cases);
  is_energized_ =
      simd::gather_lanes<Real>(flows, [](const auto& flow) { return flow ? 1.0 : 0.0; }) > 0;
  // A lane with no power flow repeats one that has.
  const std::size_t first_solved =
      std::ranges::find_if(flows, &std::optional<PowerFlow>::has_value) - flows.begin();
  std::vector<SolvedCase> lanes;
  for (std::size_t lane = 0; lane < cases.size(); ++lane) {
    const std::size_t index = flows[lane] ? lane : first_solved;
    lanes.push_back({cases[index].parameters, cases[index].point, *flows[index]});
  }
  const auto gather_values = [&](auto function) {
    return simd::gather_lanes<Real>(lanes, function);
  };
  load_scale_ = gather_values([](auto& lane) { return lane.flow.load_scale; });
  simd::run_vectorized<Real>([&] {
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      BusState& bus = buses_[index];
      bus.voltage_pu = gather_values([&](auto& lane) { return lane.flow.voltages_pu[index]; });
      bus.capacitor_mvar =
          gather_values([&](auto& lane) { return lane.flow.capacitor_mvar[index]; });
      bus.load = gather_values([&](auto& lane) { return lane.parameters.loads[index]; });
      bus.load_mw = bus.initial_load_mw =
          load_scale_ * gather_values([&](auto& lane) { return lane.point.load_mw[index]; });
      bus.injection_mw =
          gather_values([&](auto& lane) { return lane.point.get_injection_mw(index); });
      bus.inverse_initial_voltage = invert_complex(bus.voltage_pu);
      bus.tap_ratio = 1 / simd::sqrt(simd::norm(bus.voltage_pu));
      bus.motor = constants_->motor.make_steady_state(bus.voltage_pu * bus.tap_ratio);
    }
  });
  std::vector<UnitConnection> connections(lanes.size());
  for (std::size_t index = 0; index < units_.size(); ++index) {
    if (!cases.front().point.output_mw[index]) {
      continue;
    }
    std::ranges::transform(lanes, connections.begin(), [&](const SolvedCase& lane) {
      const Unit& unit = lane.parameters.units[index];
      const Complex voltage_pu = lane.flow.voltages_pu[to_index(unit.bus)];
      const double mvar = lane.point.get_reactive_share(index) * unit.rating_mva *
                          compute_scheduled_reactive_pu(std::sqrt(simd::norm(voltage_pu)));
      return UnitConnection{&unit, voltage_pu, {lane.point.output_mw[index].value(), mvar}};
    });
    connect_unit(index, connections);
  }
  update_commitment();
  if (!simd::is_any_set(is_energized_)) {
    throw PowerFlowError(
        "at least one synchronous machine must be online, because inverters follow the grid");
  }
  advance_time(0);
}

template <typename Real>
void BasicAcSystem<Real>::connect_unit(std::size_t index, std::span<const UnitConnection> lanes) {
  const auto gather_values = [&](auto function) {
    return simd::gather_lanes<Real>(lanes, function);
  };
  Phasor power_mva = gather_values(&UnitConnection::power_mva);
  UnitState& unit = units_[index].emplace(
      UnitState{.bus = to_index(constants_->units[index].bus),
                .governor = gather_values([&](auto& lane) {
                  return Governor<double>(*lane.unit, constants_->nominal_hz);
                }),
                .rating_mva = gather_values([](auto& lane) { return lane.unit->rating_mva; }),
                .setpoint_mw = power_mva.real()});
  if (!constants_->units[index].is_synchronous()) {
    // The decay of the closed voltage loop at a short-circuit ratio of 1.
    unit.inverter_mvar = {power_mva.imag(), (1 + 1 / voltage_droop_pu) / inverter_voltage_time_s};
    return;
  }
  unit.machine = gather_values([](const UnitConnection& lane) {
    return SynchronousMachine<double>(*lane.unit, lane.bus_voltage_pu,
                                      lane.power_mva / lane.unit->rating_mva, lane.speed_pu);
  });
  unit.susceptance_pu = unit.machine->get_susceptance_pu() * unit.rating_mva / network_base_mva;
  unit.kinetic_energy_mw_s =
      gather_values([](auto& lane) { return lane.unit->get_kinetic_energy_mw_s(); });
  unit.damping_mw_per_pu =
      unit.rating_mva * gather_values([](auto& lane) { return lane.unit->damping_pu; });
}

template <typename Real>
void BasicAcSystem<Real>::trip_unit(UnitId unit) {
  units_[to_index(unit)].reset();
  update_commitment();
}

template <typename Real>
void BasicAcSystem<Real>::synchronize_unit(UnitId unit) {
  const Unit& data = constants_->units[to_index(unit)];
  if (is_online(unit) || !islands_[buses_[to_index(data.bus)].island].has_machine) {
    return;
  }
  std::array<UnitConnection, simd::lane_count<Real>> lanes;
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    lanes[lane] = {.unit = &data,
                   .bus_voltage_pu = simd::get_lane(buses_[to_index(data.bus)].voltage_pu, lane),
                   .speed_pu = simd::get_lane(bus_speeds_pu_[to_index(data.bus)], lane)};
  }
  connect_unit(to_index(unit), lanes);
  update_commitment();
}

template <typename Real>
void BasicAcSystem<Real>::black_start_unit(UnitId unit) {
  Unit data = constants_->units[to_index(unit)];
  // Droop alone is unstable on an unloaded machine. A black-start governor has derivative action
  // that cancels the turbine's lag. Its filter is ten times as fast as the servo.
  data.turbine_time_s = data.servo_time_s / 10;
  const BusState& bus = buses_[to_index(data.bus)];
  if (!data.is_synchronous() || islands_[bus.island].has_machine) {
    return;
  }
  std::array<UnitConnection, simd::lane_count<Real>> lanes;
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    lanes[lane] = {.unit = &data, .bus_voltage_pu = 1 / simd::get_lane(bus.tap_ratio, lane)};
  }
  connect_unit(to_index(unit), lanes);
  units_[to_index(unit)]->has_black_start_governor = true;
  is_energized_ = bus.tap_ratio > 0;
  update_commitment();
}

template <typename Real>
void BasicAcSystem<Real>::set_fault_admittance(BusId bus, const Phasor& admittance_pu) {
  buses_[to_index(bus)].fault_admittance_pu = admittance_pu;
  has_new_inputs_ = is_energized_;
  has_new_topology_ = true;
}

template <typename Real>
void BasicAcSystem<Real>::set_short_circuits(std::span<const ShuntFault> faults) {
  for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
    set_fault_admittance(to_id<BusId>(bus), Phasor());
  }
  simd::run_vectorized<Real>([&] {
    update_bus_admittances();
    for (const ShuntFault& fault : faults) {
      buses_[to_index(fault.bus)].fault_admittance_pu +=
          compute_equivalent_admittance_pu(fault, compute_driving_point_impedance_pu(fault.bus));
    }
  });
}

/// Machines and motors are behind their subtransient impedances, and static loads are impedances.
template <typename Real>
std::complex<Real> BasicAcSystem<Real>::compute_driving_point_impedance_pu(BusId bus) const {
  std::vector<std::complex<Wide>> factors = network_->admittance;
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    factors[index] += simd::map_lanes<Wide>(buses_[index].linear_admittance_pu +
                                            buses_[index].static_admittance_pu);
  }
  network_->solver.factorize_matrix(factors,
                                    [](const auto& entry) { return invert_complex(entry); });
  std::vector<std::complex<Wide>> column(buses_.size(), Wide{0});
  column[to_index(bus)] = Wide{1};
  network_->solver.solve_in_place(factors, column);
  return simd::map_lanes<Real>(column[to_index(bus)]);
}

template <typename Real>
void BasicAcSystem<Real>::set_open_lines(std::span<const std::size_t> open_lines) {
  if (std::ranges::is_permutation(open_lines, network_->open_lines)) {
    return;
  }
  network_ = std::make_shared<AcNetwork<Wide>>(buses_.size(), constants_->lines, open_lines);
  simd::run_vectorized<Real>([&] {
    // An island continues in the reference of its first bus, and the other buses turn into that.
    const std::vector<IslandState> previous = std::exchange(islands_, {});
    std::vector<Phasor> rotations;
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      BusState& bus = buses_[index];
      const IslandState& origin = previous[bus.island];
      bus.island = network_->islands.get_island(to_id<BusId>(index));
      if (bus.island == islands_.size()) {
        islands_.push_back(origin);
      }
      rotations.push_back(origin.frame_rotation *
                          invert_complex(islands_[bus.island].frame_rotation));
      for (Phasor* phasor : {&bus.voltage_pu, &bus.voltage_slope, &bus.motor.emf_pu.value,
                             &bus.motor.emf_pu.input_slope}) {
        *phasor *= rotations.back();
      }
    }
    for (UnitState& unit : select_online(units_)) {
      if (unit.machine) {
        unit.machine->rotate_phasors(rotations[unit.bus]);
      }
    }
  });
  update_commitment();
}

template <typename Real>
BasicLineFlow<Real> BasicAcSystem<Real>::compute_line_flow(std::size_t line) const {
  BasicLineFlow<Real> flow;
  if (std::ranges::count(network_->open_lines, line) > 0) {
    return flow;
  }
  simd::run_vectorized<Real>([&] {
    const LineParameters& ends = constants_->lines.front()[line];
    Phasor from_pu = buses_[to_index(ends.from_bus)].voltage_pu;
    Phasor to_pu = buses_[to_index(ends.to_bus)].voltage_pu;
    Phasor admittance_pu = simd::gather_lanes<Real>(constants_->lines, [&](const auto& lane) {
      return 1.0 / Complex(lane[line].resistance_pu, lane[line].reactance_pu);
    });
    Phasor conjugate_current_pu = std::conj((from_pu - to_pu) * admittance_pu);
    flow = {network_base_mva * (from_pu * conjugate_current_pu).real(),
            -network_base_mva * (to_pu * conjugate_current_pu).real()};
  });
  return flow;
}

template <typename Real>
void BasicAcSystem<Real>::revert_black_start_governors() {
  for (std::size_t index = 0; index < units_.size(); ++index) {
    std::optional<UnitState>& unit = units_[index];
    const auto is_other_machine = [&](const std::optional<UnitState>& other) {
      return &other != &unit && other && other->machine &&
             buses_[other->bus].island == buses_[unit->bus].island;
    };
    if (unit && unit->has_black_start_governor && std::ranges::any_of(units_, is_other_machine)) {
      unit->governor.set_turbine_time_s(constants_->units[index].turbine_time_s);
      unit->has_black_start_governor = false;
    }
  }
}

template <typename Real>
void BasicAcSystem<Real>::update_commitment() {
  simd::run_vectorized<Real>([&] {
    revert_black_start_governors();
    std::vector<Wide> divider = network_->susceptance;
    kinetic_energy_mw_s_ = 0;
    for (IslandState& island : islands_) {
      island.has_machine = false;
      island.kinetic_energy_mw_s = island.damping_mw_per_pu = 0;
    }
    for (const UnitState& unit : select_online(units_)) {
      divider[unit.bus] += simd::map_lanes<Wide>(unit.susceptance_pu);
      kinetic_energy_mw_s_ += unit.kinetic_energy_mw_s;
      IslandState& island = get_island(unit);
      island.has_machine |= unit.machine && simd::is_any_set(is_energized_);
      island.kinetic_energy_mw_s += unit.kinetic_energy_mw_s;
      island.damping_mw_per_pu += unit.damping_mw_per_pu;
    }
    for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
      divider[bus] += islands_[buses_[bus].island].has_machine ? 0 : dead_bus_admittance_pu;
    }
    network_->solver.factorize_matrix(divider, [](const Wide& entry) { return 1 / entry; });
    divider_factors_.resize(divider.size());
    network_factors_.resize(divider.size());
    std::ranges::transform(divider, divider_factors_.begin(),
                           [](const Wide& entry) { return simd::map_lanes<Real>(entry); });
  });
  has_new_inputs_ = is_energized_ = is_energized_ && kinetic_energy_mw_s_ > 0;
  has_new_topology_ = true;
  deenergize_islands();
}

template <typename Real>
void BasicAcSystem<Real>::deenergize_islands() {
  for (std::optional<UnitState>& unit : units_) {
    if (unit && !get_island(*unit).has_machine) {
      unit.reset();
    }
  }
  for (std::size_t index = 0; index < buses_.size(); ++index) {
    if (BusState& bus = buses_[index]; !islands_[bus.island].has_machine) {
      bus.voltage_pu = bus.voltage_slope = Phasor();
      bus.motor.emf_pu = {.decay_per_s = bus.motor.emf_pu.decay_per_s};
      bus_speeds_pu_[index] = -1;
      bus.connected_capacitor_share = 0;
      // No time is integrated in a total blackout, in which motors come to rest.
      if (!simd::is_any_set(is_energized_)) {
        bus.motor.speed_pu = {};
      }
    }
  }
  if (!simd::is_any_set(is_energized_)) {
    coi_speed_pu_ = -1;
  }
}

/// The lanes of a vector share their commitment, so there the whole lane stops.
template <typename Real>
void BasicAcSystem<Real>::detect_divergence() {
  for (const BusState& bus : buses_) {
    Mask is_bounded = simd::norm(bus.voltage_pu) < max_squared_voltage;
    if constexpr (std::is_same_v<Real, double>) {
      if (!is_bounded) {
        islands_[bus.island].has_machine = false;
        deenergize_islands();
        update_commitment();
      }
    } else {
      is_energized_ = is_energized_ && is_bounded;
    }
  }
}

template <typename Real>
void BasicAcSystem<Real>::advance_time(const Real& step_s) {
  if (!simd::is_any_set(is_energized_)) {
    return;
  }
  simd::run_vectorized<Real>([&] {
    if (simd::is_any_set(has_new_inputs_)) {
      update_bus_admittances();
      solve_network(is_energized_ && std::exchange(has_new_inputs_, Mask{}));
      update_derivatives(0);
    }
    if (Mask is_stepping = step_s > 0; simd::is_any_set(is_stepping)) {
      advance_states(step_s);
      solve_network(is_energized_ && is_stepping);
      update_derivatives(simd::select(is_stepping, 1 / simd::max(step_s, min_slope_interval_s), 0));
    }
    detect_divergence();
  });
  if (!simd::is_any_set(is_energized_)) {
    update_commitment();
  }
}

template <typename Real>
void BasicAcSystem<Real>::update_bus_admittances() {
  const MotorModel<Real>& motor = constants_->motor;
  for (BusState& bus : buses_) {
    Real load_mw = simd::max(bus.load_mw, 0);
    Real motor_mva = load_mw * bus.load.motor_share * constants_->motor_mva_per_mw;
    Real static_mvar = load_mw * bus.load.mvar_per_mw - motor_mva * motor.get_nominal_reactive_pu();
    Real pu_per_mva = bus.tap_ratio * bus.tap_ratio * (1 / network_base_mva);
    bus.motor_current_scale = motor_mva * bus.tap_ratio * (1 / network_base_mva);
    bus.static_admittance_pu =
        pu_per_mva * Phasor(load_mw * (1 - bus.load.motor_share), -static_mvar);
    if (islands_[bus.island].has_machine) {
      bus.connected_capacitor_share = simd::max(
          bus.connected_capacitor_share, simd::min(compute_mean(load_mw, bus.initial_load_mw), 1));
    }
    Real capacitor_mvar = bus.capacitor_mvar * bus.connected_capacitor_share;
    bus.linear_admittance_pu =
        bus.fault_admittance_pu +
        pu_per_mva * (motor_mva * motor.get_admittance_pu() + Phasor(0, capacitor_mvar));
    if (!islands_[bus.island].has_machine) {
      bus.linear_admittance_pu = Phasor(dead_bus_admittance_pu);
    }
  }
  for (const UnitState& unit : select_online(units_)) {
    buses_[unit.bus].linear_admittance_pu -= Phasor(0, unit.susceptance_pu);
  }
}

template <typename Real>
void BasicAcSystem<Real>::advance_states(Real step_s) {
  Real nominal_rad_per_s = constants_->nominal_rad_per_s;
  for (IslandState& island : islands_) {
    island.frame_rotation *=
        make_rotation(nominal_rad_per_s * step_s * island.compute_mean_speed_pu(step_s));
  }
  for (UnitState& unit : select_online(units_)) {
    unit.governor.advance_time(step_s);
    if (unit.machine) {
      unit.machine->advance_time(step_s, nominal_rad_per_s,
                                 get_island(unit).compute_mean_speed_pu(step_s));
    } else {
      unit.inverter_mvar.advance_time(step_s);
    }
  }
  for (BusState& bus : buses_) {
    MotorModel<Real>::advance_time(bus.motor, step_s, nominal_rad_per_s,
                                   islands_[bus.island].coi_speed_pu);
    bus.predicted_voltage_pu = bus.voltage_pu += step_s * bus.voltage_slope;
  }
}

/// Computes all that depends on the states but not on the voltages.
template <typename Real>
void BasicAcSystem<Real>::update_sources() {
  const Phasor& motor_admittance_pu = constants_->motor.get_admittance_pu();
  for (BusState& bus : buses_) {
    bus.source_current_pu = bus.motor_current_scale * motor_admittance_pu * bus.motor.emf_pu.value;
    // A bus whose feeders export is a source of constant power.
    bus.constant_power_mva = {simd::min(bus.load_mw, 0) - bus.injection_mw, 0};
  }
  std::ranges::fill(bus_speeds_pu_, Real{0});
  // Each mean of an island holds its weighted sum until the division below.
  for (IslandState& island : islands_) {
    island.coi_speed_pu = island.damping_speed_pu = 0;
  }
  for (const UnitState& unit : select_online(units_)) {
    BusState& bus = buses_[unit.bus];
    if (unit.machine) {
      Phasor emf_pu = unit.machine->get_emf_pu();
      Real speed_pu = unit.machine->get_speed_pu();
      bus.source_current_pu += unit.susceptance_pu * Phasor(emf_pu.imag(), -emf_pu.real());
      bus_speeds_pu_[unit.bus] += unit.susceptance_pu * speed_pu;
      get_island(unit).coi_speed_pu += unit.kinetic_energy_mw_s * speed_pu;
      get_island(unit).damping_speed_pu += unit.damping_mw_per_pu * speed_pu;
    } else {
      bus.constant_power_mva -= Phasor(unit.get_output_mw(), unit.inverter_mvar.value);
    }
  }
  network_->solver.solve_in_place(divider_factors_, bus_speeds_pu_);
  Real momentum = 0;
  for (IslandState& island : islands_) {
    momentum += island.coi_speed_pu;
    island.coi_speed_pu = compute_mean(island.coi_speed_pu, island.kinetic_energy_mw_s);
    island.damping_speed_pu = compute_mean(island.damping_speed_pu, island.damping_mw_per_pu);
  }
  coi_speed_pu_ = momentum / kinetic_energy_mw_s_;
  if (islands_.size() > 1) {
    deenergize_islands();
  }
}

template <typename Real>
std::complex<Real> BasicAcSystem<Real>::compute_admittance_pu(std::size_t index,
                                                              const Phasor& voltage_pu) const {
  const BusState& bus = buses_[index];
  Real squared_tap = bus.tap_ratio * bus.tap_ratio;
  Real squared_voltage = simd::norm(voltage_pu) * squared_tap;
  auto [active, reactive] =
      compute_static_factors(bus.load, squared_voltage, bus_speeds_pu_[index]);
  return bus.linear_admittance_pu +
         Phasor(active * bus.static_admittance_pu.real(),
                reactive * bus.static_admittance_pu.imag()) +
         std::conj(bus.constant_power_mva) *
             (squared_tap / (network_base_mva * simd::max(squared_voltage, min_squared_voltage)));
}

template <typename Real>
void BasicAcSystem<Real>::factorize_network(Mask is_active) {
  wide_network_factors_ = network_->admittance;
  for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
    Phasor& admittance_pu = buses_[bus].factorized_admittance_pu;
    admittance_pu =
        simd::select(is_active, compute_admittance_pu(bus, buses_[bus].voltage_pu), admittance_pu);
    wide_network_factors_[bus] += simd::map_lanes<Wide>(admittance_pu);
  }
  network_->solver.factorize_matrix(wide_network_factors_,
                                    [](const auto& entry) { return invert_complex(entry); });
  std::ranges::transform(wide_network_factors_, network_factors_.begin(),
                         [](const auto& entry) { return simd::map_lanes<Real>(entry); });
}

/// The iteration of `solve_network` diverges from a solution on the lower branch, so a grid that
/// starts there uses this until it leaves. Returns false if it finds no solution. A vector does not
/// try: its simulations start with the loss of such a source.
template <typename Real>
bool BasicAcSystem<Real>::solve_by_newton() {
  is_on_lower_branch_ = false;
  if constexpr (std::is_same_v<Real, double>) {
    const auto compute_current_pu = [this](std::size_t bus, Complex voltage_pu) {
      return buses_[bus].source_current_pu - compute_admittance_pu(bus, voltage_pu) * voltage_pu;
    };
    std::ranges::transform(buses_, solution_.begin(), &BusState::voltage_pu);
    if (const auto solution = find_nearest_solution(*network_, compute_current_pu, solution_)) {
      for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
        buses_[bus].voltage_pu = solution->voltages_pu[bus];
      }
      is_on_lower_branch_ = solution->is_on_lower_branch;
      return true;
    }
  }
  return false;
}

/// A fixed-point iteration: the change of each bus's admittance since the factorization is a
/// current source. Every load is an impedance at low voltage, so the iterates stay bounded. At the
/// nose of a voltage collapse they converge slowly, and the next step continues from the last one.
template <typename Real>
void BasicAcSystem<Real>::solve_network(Mask is_active) {
  update_sources();
  if (is_on_lower_branch_ && solve_by_newton()) {
    return;
  }
  for (int iteration = 1; iteration <= max_iteration_count && simd::is_any_set(is_active);
       ++iteration) {
    if (std::exchange(has_new_topology_, false) || iteration % iterations_per_factorization == 0) {
      factorize_network(is_active);
    }
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      const BusState& bus = buses_[index];
      solution_[index] = bus.source_current_pu + (bus.factorized_admittance_pu -
                                                  compute_admittance_pu(index, bus.voltage_pu)) *
                                                     bus.voltage_pu;
    }
    network_->solver.solve_in_place(network_factors_, solution_);
    // Under-relaxation damps the alternating iterates that a source at a weak bus causes.
    Real relaxation = iteration > 2 * iterations_per_factorization ? 0.5 : 1;
    relaxation = simd::select(is_active, relaxation, 0);
    Real squared_correction = 0;
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      Phasor correction_pu = solution_[index] - buses_[index].voltage_pu;
      squared_correction = simd::max(squared_correction, simd::norm(correction_pu));
      buses_[index].voltage_pu += relaxation * correction_pu;
    }
    is_active = is_active && squared_correction > max_final_correction_pu * max_final_correction_pu;
  }
}

template <typename Real>
void BasicAcSystem<Real>::update_derivatives(Real slope_gain_per_s) {
  const auto make_context = [&](const IslandState& island) {
    return DerivativeContext<Real>{constants_->nominal_rad_per_s, island.coi_speed_pu,
                                   island.damping_speed_pu, slope_gain_per_s};
  };
  for (BusState& bus : buses_) {
    bus.voltage_slope += slope_gain_per_s * (bus.voltage_pu - bus.predicted_voltage_pu);
    constants_->motor.update_derivatives(bus.motor, bus.voltage_pu * bus.tap_ratio,
                                         make_context(islands_[bus.island]));
  }
  for (IslandState& island : islands_) {
    island.coi_acceleration_pu_per_s = 0;
  }
  for (UnitState& unit : select_online(units_)) {
    const Phasor& voltage_pu = buses_[unit.bus].voltage_pu;
    unit.governor.update_derivatives(unit.setpoint_mw, constants_->nominal_hz * get_speed_pu(unit),
                                     slope_gain_per_s);
    if (unit.machine) {
      unit.machine->update_derivatives(voltage_pu, unit.get_output_mw() / unit.rating_mva,
                                       make_context(get_island(unit)));
      get_island(unit).coi_acceleration_pu_per_s +=
          unit.kinetic_energy_mw_s * unit.machine->get_acceleration_pu_per_s();
    } else {
      Real scheduled_mvar =
          unit.rating_mva * compute_scheduled_reactive_pu(simd::sqrt(simd::norm(voltage_pu)));
      unit.inverter_mvar.set_derivative(
          (scheduled_mvar - unit.inverter_mvar.value) / inverter_voltage_time_s, slope_gain_per_s);
    }
  }
  for (IslandState& island : islands_) {
    island.coi_acceleration_pu_per_s =
        compute_mean(island.coi_acceleration_pu_per_s, island.kinetic_energy_mw_s);
  }
}

template class BasicAcSystem<double>;
template class BasicAcSystem<simd::Float4>;
template class BasicAcSystem<simd::Float8>;
template class BasicAcSystem<simd::Float16>;

}  // namespace zomara
