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

template <typename State>
auto select_online(std::vector<std::optional<State>>& units) {
  return units | boost::adaptors::filtered([](const auto& unit) { return unit.has_value(); }) |
         boost::adaptors::transformed([](std::optional<State>& unit) -> State& { return *unit; });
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
      network(cases),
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
      buses_(cases.front().point.load_mw.size()),
      units_(constants_->units.size()),
      network_factors_(constants_->network.solver.get_entry_count()),
      divider_factors_(network_factors_.size()),
      solution_(buses_.size()),
      bus_speeds_pu_(buses_.size()) {
  const std::vector<std::optional<PowerFlow>> flows = solve_power_flows(constants_->network, cases);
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
      bus.load_mw =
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
  if (is_online(unit) || !simd::is_any_set(is_energized_)) {
    return;
  }
  const Unit& data = constants_->units[to_index(unit)];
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
void BasicAcSystem<Real>::set_fault_admittance(BusId bus, const Phasor& admittance_pu) {
  buses_[to_index(bus)].fault_admittance_pu = admittance_pu;
  has_new_inputs_ = is_energized_;
  has_new_topology_ = true;
}

template <typename Real>
void BasicAcSystem<Real>::update_commitment() {
  simd::run_vectorized<Real>([&] {
    std::vector<Wide> divider = constants_->network.susceptance;
    kinetic_energy_mw_s_ = 0;
    for (const UnitState& unit : select_online(units_)) {
      divider[unit.bus] += simd::map_lanes<Wide>(unit.susceptance_pu);
      kinetic_energy_mw_s_ += unit.kinetic_energy_mw_s;
    }
    constants_->network.solver.factorize_matrix(divider,
                                                [](const Wide& entry) { return 1 / entry; });
    std::ranges::transform(divider, divider_factors_.begin(),
                           [](const Wide& entry) { return simd::map_lanes<Real>(entry); });
  });
  has_new_inputs_ = is_energized_ = is_energized_ && kinetic_energy_mw_s_ > 0;
  has_new_topology_ = true;
  if (simd::is_any_set(is_energized_)) {
    return;
  }
  std::ranges::for_each(units_, [](auto& unit) { unit.reset(); });
  for (BusState& bus : buses_) {
    bus.voltage_pu = Phasor();
  }
  coi_speed_pu_ = -1;
  std::ranges::fill(bus_speeds_pu_, coi_speed_pu_);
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
    for (const BusState& bus : buses_) {
      is_energized_ = is_energized_ && simd::norm(bus.voltage_pu) < max_squared_voltage;
    }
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
    bus.linear_admittance_pu =
        bus.fault_admittance_pu +
        pu_per_mva * (motor_mva * motor.get_admittance_pu() + Phasor(0, bus.capacitor_mvar));
  }
  for (const UnitState& unit : select_online(units_)) {
    buses_[unit.bus].linear_admittance_pu -= Phasor(0, unit.susceptance_pu);
  }
}

template <typename Real>
void BasicAcSystem<Real>::advance_states(Real step_s) {
  Real nominal_rad_per_s = constants_->nominal_rad_per_s;
  Real frame_speed_pu = coi_speed_pu_ + 0.5 * step_s * coi_acceleration_pu_per_s_;
  frame_rotation_ *= make_rotation(nominal_rad_per_s * step_s * frame_speed_pu);
  for (UnitState& unit : select_online(units_)) {
    unit.governor.advance_time(step_s);
    if (unit.machine) {
      unit.machine->advance_time(step_s, nominal_rad_per_s, frame_speed_pu);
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
template <typename Real>
void BasicAcSystem<Real>::update_sources() {
  const Phasor& motor_admittance_pu = constants_->motor.get_admittance_pu();
  for (BusState& bus : buses_) {
    bus.source_current_pu = bus.motor_current_scale * motor_admittance_pu * bus.motor.emf_pu.value;
    // A bus whose feeders export is a source of constant power.
    bus.constant_power_mva = {simd::min(bus.load_mw, 0) - bus.injection_mw, 0};
  }
  std::ranges::fill(bus_speeds_pu_, Real{0});
  Real momentum = 0;
  Real damping_mw = 0;
  Real damping_mw_per_pu = 0;
  for (const UnitState& unit : select_online(units_)) {
    BusState& bus = buses_[unit.bus];
    if (unit.machine) {
      Phasor emf_pu = unit.machine->get_emf_pu();
      Real speed_pu = unit.machine->get_speed_pu();
      bus.source_current_pu += unit.susceptance_pu * Phasor(emf_pu.imag(), -emf_pu.real());
      bus_speeds_pu_[unit.bus] += unit.susceptance_pu * speed_pu;
      momentum += unit.kinetic_energy_mw_s * speed_pu;
      damping_mw += unit.damping_mw_per_pu * speed_pu;
      damping_mw_per_pu += unit.damping_mw_per_pu;
    } else {
      bus.constant_power_mva -= Phasor(unit.get_output_mw(), unit.inverter_mvar.value);
    }
  }
  constants_->network.solver.solve_in_place(divider_factors_, bus_speeds_pu_);
  coi_speed_pu_ = momentum / kinetic_energy_mw_s_;
  damping_speed_pu_ = simd::select(damping_mw_per_pu > 0, damping_mw / damping_mw_per_pu, 0);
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
  wide_network_factors_ = constants_->network.admittance;
  for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
    Phasor& admittance_pu = buses_[bus].factorized_admittance_pu;
    admittance_pu =
        simd::select(is_active, compute_admittance_pu(bus, buses_[bus].voltage_pu), admittance_pu);
    wide_network_factors_[bus] += simd::map_lanes<Wide>(admittance_pu);
  }
  constants_->network.solver.factorize_matrix(
      wide_network_factors_, [](const auto& entry) { return invert_complex(entry); });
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
    if (const auto solution =
            find_nearest_solution(constants_->network, compute_current_pu, solution_)) {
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
    constants_->network.solver.solve_in_place(network_factors_, solution_);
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
  DerivativeContext<Real> context{constants_->nominal_rad_per_s, coi_speed_pu_, damping_speed_pu_,
                                  slope_gain_per_s};
  for (BusState& bus : buses_) {
    bus.voltage_slope += slope_gain_per_s * (bus.voltage_pu - bus.predicted_voltage_pu);
    constants_->motor.update_derivatives(bus.motor, bus.voltage_pu * bus.tap_ratio, context);
  }
  Real momentum_rate = 0;
  for (UnitState& unit : select_online(units_)) {
    const Phasor& voltage_pu = buses_[unit.bus].voltage_pu;
    unit.governor.update_derivatives(unit.setpoint_mw, constants_->nominal_hz * get_speed_pu(unit),
                                     slope_gain_per_s);
    if (unit.machine) {
      unit.machine->update_derivatives(voltage_pu, unit.get_output_mw() / unit.rating_mva, context);
      momentum_rate += unit.kinetic_energy_mw_s * unit.machine->get_acceleration_pu_per_s();
    } else {
      Real scheduled_mvar =
          unit.rating_mva * compute_scheduled_reactive_pu(simd::sqrt(simd::norm(voltage_pu)));
      unit.inverter_mvar.set_derivative(
          (scheduled_mvar - unit.inverter_mvar.value) / inverter_voltage_time_s, slope_gain_per_s);
    }
  }
  coi_acceleration_pu_per_s_ = momentum_rate / kinetic_energy_mw_s_;
}

template class BasicAcSystem<double>;
template class BasicAcSystem<simd::Float4>;
template class BasicAcSystem<simd::Float8>;
template class BasicAcSystem<simd::Float16>;

}  // namespace zomara
