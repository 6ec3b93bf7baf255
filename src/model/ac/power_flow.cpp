#include "model/ac/power_flow.hpp"

#include <algorithm>

#include "model/ac/jacobian_block.hpp"

namespace zomara {
namespace {

constexpr int max_iteration_count = 200;
constexpr double tolerance_pu = 1e-8;
constexpr double max_angle_step_rad = 1;
constexpr double max_voltage_step_pu = 0.05;

// A large mismatch that does not halve in this many iterations has no solution.
constexpr int max_stalled_count = 15;
constexpr double min_stalled_mismatch_pu = 0.1;

constexpr double support_mvar_per_pu = 2000;

/// The fixed capacitors that a bus with a low voltage is given.
template <typename Real>
Real compute_support_mvar(Real voltage_pu) {
  return support_mvar_per_pu * simd::max(0.98 - voltage_pu, 0);
}

/// Powers are in per unit.
template <typename Real>
struct FlowBus {
  std::complex<Real> load;  ///< Net of its capacitors, at a load scale of 1.
  Real capacitor_mvar = 0;  ///< At a load scale of 1.
  Real generation = 0;
  Real unit_rating = 0;
  Real magnitude_pu = 1;
  std::complex<Real> voltage_pu{1};

  Real compute_reactive_supply() const {
    return unit_rating * compute_scheduled_reactive_pu(magnitude_pu) +
           compute_support_mvar(magnitude_pu) * (1 / network_base_mva);
  }

  /// By voltage. A finite difference would be wrong for a solution next to a corner of the curves.
  Real compute_supply_derivative() const {
    Real scheduled_pu = compute_scheduled_reactive_pu(magnitude_pu);
    return simd::select(scheduled_pu > scheduled_reactive_range_pu.low &&
                            scheduled_pu < scheduled_reactive_range_pu.high,
                        unit_rating * (-1 / voltage_droop_pu), 0) -
           simd::select(compute_support_mvar(magnitude_pu) > 0,
                        Real{support_mvar_per_pu / network_base_mva}, 0);
  }
};

std::vector<FlowBus<double>> make_flow_buses(const AcCase& grid) {
  const auto& [parameters, point] = grid;
  std::vector<FlowBus<double>> buses(parameters.loads.size());
  for (std::size_t index = 0; index < parameters.units.size(); ++index) {
    if (const std::optional<double>& output_mw = point.output_mw[index]) {
      FlowBus<double>& bus = buses[to_index(parameters.units[index].bus)];
      bus.generation += *output_mw / network_base_mva;
      bus.unit_rating +=
          point.get_reactive_share(index) * parameters.units[index].rating_mva / network_base_mva;
    }
  }
  for (std::size_t index = 0; index < buses.size(); ++index) {
    FlowBus<double>& bus = buses[index];
    const LoadParameters& load = parameters.loads[index];
    const double load_mvar = std::max(0.0, point.load_mw[index]) * load.mvar_per_mw;
    bus.capacitor_mvar = load_mvar * load.capacitor_share;
    bus.load = Complex(point.load_mw[index], load_mvar - bus.capacitor_mvar) / network_base_mva;
    bus.generation += point.get_injection_mw(index) / network_base_mva;
  }
  return buses;
}

template <typename Real>
class PowerFlowSolver {
 public:
  PowerFlowSolver(const AcNetwork<Real>& network, std::span<const AcCase> cases)
      : network_(network),
        jacobian_(network.solver.get_entry_count()),
        mismatches_(cases.front().parameters.loads.size()),
        scale_effects_(mismatches_.size()) {
    std::vector<std::vector<FlowBus<double>>> lane_buses(cases.size());
    std::ranges::transform(cases, lane_buses.begin(), make_flow_buses);
    Real total_generation = 0;
    Real total_load = 0;
    buses_.reserve(mismatches_.size());
    for (std::size_t index = 0; index < mismatches_.size(); ++index) {
      buses_.push_back(
          simd::gather_lanes<Real>(lane_buses, [&](const auto& lane) { return lane[index]; }));
      total_generation += buses_.back().generation;
      total_load += buses_.back().load.real();
    }
    is_active_ = total_generation > 0 && total_load > 0;
    if (!simd::is_any_set(is_active_)) {
      throw PowerFlowError("generation and load must be positive, got {:.1f} and {:.1f} MW",
                           simd::to_array(total_generation)[0] * network_base_mva,
                           simd::to_array(total_load)[0] * network_base_mva);
    }
    load_scale_ = total_generation / total_load;
  }

  void run_iterations() {
    Real target_mismatch_pu = std::numeric_limits<double>::max();
    Real stalled_count = 0;
    for (int iteration = 0; iteration < max_iteration_count; ++iteration) {
      Real mismatch_pu = linearize_equations();
      is_converged_ = is_converged_ || (is_active_ && mismatch_pu < tolerance_pu);
      Mask has_progressed = mismatch_pu < target_mismatch_pu;
      stalled_count = simd::select(!has_progressed, stalled_count + 1, 0);
      target_mismatch_pu =
          simd::select(has_progressed, simd::max(0.5 * mismatch_pu, min_stalled_mismatch_pu),
                       target_mismatch_pu);
      is_active_ = is_active_ && !is_converged_ && stalled_count < max_stalled_count;
      if (!simd::is_any_set(is_active_)) {
        return;
      }
      apply_newton_step(iteration);
      is_active_ = is_active_ && load_scale_ > 0;
    }
  }

  std::optional<PowerFlow> get_flow(std::size_t lane) const {
    if (!simd::to_array(is_converged_)[lane]) {
      return std::nullopt;
    }
    PowerFlow flow{simd::get_lane(load_scale_, lane), std::vector<Complex>(buses_.size()),
                   std::vector<double>(buses_.size())};
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      const FlowBus<double> bus = simd::get_lane(buses_[index], lane);
      flow.voltages_pu[index] = bus.voltage_pu;
      flow.capacitor_mvar[index] =
          bus.capacitor_mvar * flow.load_scale + compute_support_mvar(bus.magnitude_pu);
    }
    return flow;
  }

 private:
  using Phasor = std::complex<Real>;
  using Mask = simd::Mask<Real>;

  /// Fills the Jacobian and both right-hand sides. Returns the norm of the mismatch.
  Real linearize_equations() {
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      const FlowBus<Real>& bus = buses_[index];
      Phasor self_power =
          std::conj(network_.admittance[index]) * (bus.magnitude_pu * bus.magnitude_pu);
      mismatches_[index] = Phasor(bus.generation, bus.compute_reactive_supply()) -
                           load_scale_ * bus.load - self_power;
      scale_effects_[index] = -bus.load;
      jacobian_[index] = {
          {0, 0},
          self_power + self_power - Phasor(0, bus.compute_supply_derivative() * bus.magnitude_pu)};
    }
    network_.solver.for_each_off_diagonal([&](std::size_t from, std::size_t to, std::size_t entry) {
      Phasor power =
          buses_[from].voltage_pu * std::conj(network_.admittance[entry] * buses_[to].voltage_pu);
      Phasor by_far_angle(power.imag(), -power.real());
      mismatches_[from] -= power;
      jacobian_[from] -= {by_far_angle, -power};
      jacobian_[entry] = {by_far_angle, power};
    });
    Real squared_norm = 0;
    for (const Phasor& mismatch : mismatches_) {
      squared_norm += simd::norm(mismatch);
    }
    return simd::sqrt(squared_norm);
  }

  void apply_newton_step(int iteration) {
    // A source at bus 0 makes the Jacobian regular. The step of the load scale is the one that
    // leaves the angle of that bus unchanged, so the source supplies nothing.
    jacobian_[0].by_real += Phasor(1e3, 0);
    network_.solver.factorize_matrix(jacobian_,
                                     [](const auto& block) { return block.compute_inverse(); });
    network_.solver.solve_in_place(jacobian_, mismatches_);
    network_.solver.solve_in_place(jacobian_, scale_effects_);
    Real scale_step = -mismatches_[0].real() / scale_effects_[0].real();
    // The limit shrinks, so that the iteration cannot cycle between the corners of the Mvar curves.
    Real inverse_voltage_limit = (1 + 0.25 * iteration) / max_voltage_step_pu;
    Real excess = 1;
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      const Phasor& step = mismatches_[index] += scale_step * scale_effects_[index];
      excess = simd::max(excess, simd::max(simd::abs(step.real()) * (1 / max_angle_step_rad),
                                           simd::abs(step.imag()) * inverse_voltage_limit));
    }
    Real share = 1 / excess;
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      Phasor step = simd::select(is_active_, mismatches_[index] * share, Phasor(0, 0));
      buses_[index].magnitude_pu *= 1 + step.imag();
      buses_[index].voltage_pu *= make_rotation(step.real()) * (1 + step.imag());
    }
    load_scale_ += simd::select(is_active_, scale_step * share, 0);
  }

  const AcNetwork<Real>& network_;
  std::vector<FlowBus<Real>> buses_;
  /// Of P + j Q, by angle + j relative change of voltage.
  std::vector<JacobianBlock<Real>> jacobian_;
  std::vector<Phasor> mismatches_;
  std::vector<Phasor> scale_effects_;
  Real load_scale_;
  Mask is_active_;
  Mask is_converged_{};
};

}  // namespace

template <typename Real>
std::vector<std::optional<PowerFlow>> solve_power_flows(const AcNetwork<Real>& network,
                                                        std::span<const AcCase> cases) {
  if (const std::size_t island_count = network.islands.get_count(); island_count != 1) {
    throw PowerFlowError("the lines in service must connect every substation, got {} islands",
                         island_count);
  }
  PowerFlowSolver solver(network, cases);
  simd::run_vectorized<Real>([&] { solver.run_iterations(); });
  std::vector<std::optional<PowerFlow>> flows(cases.size());
  for (std::size_t lane = 0; lane < cases.size(); ++lane) {
    flows[lane] = solver.get_flow(lane);
  }
  if (std::ranges::none_of(flows, &std::optional<PowerFlow>::has_value)) {
    throw PowerFlowError(
        "the power flow does not converge: the lines cannot carry the dispatch; check output_mw, "
        "and that reactance_pu is on a {} MVA base",
        network_base_mva);
  }
  return flows;
}

using Flows = std::vector<std::optional<PowerFlow>>;
using Cases = std::span<const AcCase>;
template Flows solve_power_flows(const AcNetwork<double>&, Cases);
template Flows solve_power_flows(const AcNetwork<simd::Wide<simd::Float4>>&, Cases);
template Flows solve_power_flows(const AcNetwork<simd::Wide<simd::Float8>>&, Cases);
template Flows solve_power_flows(const AcNetwork<simd::Wide<simd::Float16>>&, Cases);

}  // namespace zomara
