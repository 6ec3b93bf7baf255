#include "model/ac/power_flow.hpp"

#include <algorithm>

#include <Eigen/Core>
#include <Eigen/LU>

namespace zomara {
namespace {

constexpr int max_iteration_count = 200;
constexpr double tolerance_pu = 1e-8;
constexpr double max_angle_step_rad = 1;
constexpr double max_voltage_step_pu = 0.05;

// A large mismatch that does not halve in this many iterations has no solution.
constexpr int max_stalled_count = 15;
constexpr double min_stalled_mismatch_pu = 0.1;

constexpr double min_scheduled_reactive_pu = -0.3;
constexpr double max_scheduled_reactive_pu = 0.4;
constexpr double support_mvar_per_pu = 2000;

/// The fixed capacitors that a bus with a low voltage is given.
double compute_support_mvar(double voltage_pu) {
  return support_mvar_per_pu * std::max(0.0, 0.98 - voltage_pu);
}

Eigen::Vector2d to_vector(Complex power) { return {power.real(), power.imag()}; }

/// The derivatives of (P, Q) by (angle, relative change of voltage).
Eigen::Matrix2d to_block(Complex by_angle, Complex by_voltage) {
  return Eigen::Matrix2d{{by_angle.real(), by_voltage.real()},
                         {by_angle.imag(), by_voltage.imag()}};
}

/// Powers are in per unit.
struct FlowBus {
  Complex load;  ///< Net of its capacitors, at a load scale of 1.
  double generation = 0;
  double unit_rating = 0;
  double voltage_pu = 1;
  double angle_rad = 0;

  double compute_reactive_supply() const {
    return unit_rating * compute_scheduled_reactive_pu(voltage_pu) +
           compute_support_mvar(voltage_pu) / network_base_mva;
  }

  /// By voltage. A finite difference would be wrong for a solution next to a corner of the curves.
  double compute_supply_derivative() const {
    const double scheduled_pu = compute_scheduled_reactive_pu(voltage_pu);
    const bool is_regulating =
        scheduled_pu > min_scheduled_reactive_pu && scheduled_pu < max_scheduled_reactive_pu;
    return (is_regulating ? -unit_rating / voltage_droop_pu : 0) -
           (compute_support_mvar(voltage_pu) > 0 ? support_mvar_per_pu / network_base_mva : 0);
  }
};

class PowerFlowSolver {
 public:
  PowerFlowSolver(const AcParameters& parameters, const AcNetwork& network,
                  const AcOperatingPoint& point)
      : network_(network),
        buses_(parameters.loads.size()),
        mismatches_(buses_.size()),
        scale_effects_(buses_.size()) {
    for (std::size_t index = 0; index < parameters.units.size(); ++index) {
      if (const std::optional<double>& output_mw = point.output_mw[index]) {
        FlowBus& bus = buses_[to_index(parameters.units[index].bus)];
        bus.generation += *output_mw / network_base_mva;
        bus.unit_rating +=
            point.get_reactive_share(index) * parameters.units[index].rating_mva / network_base_mva;
      }
    }
    double total_generation = 0;
    double total_load = 0;
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      const LoadParameters& load = parameters.loads[index];
      const double load_mvar = std::max(0.0, point.load_mw[index]) * load.mvar_per_mw;
      flow_.capacitor_mvar.push_back(load_mvar * load.capacitor_share);
      buses_[index].load =
          Complex(point.load_mw[index], load_mvar - flow_.capacitor_mvar.back()) / network_base_mva;
      buses_[index].generation += point.get_injection_mw(index) / network_base_mva;
      total_generation += buses_[index].generation;
      total_load += buses_[index].load.real();
    }
    if (!(total_generation > 0 && total_load > 0)) {
      throw PowerFlowError("generation and load must be positive, got {:.1f} and {:.1f} MW",
                           total_generation * network_base_mva, total_load * network_base_mva);
    }
    flow_.load_scale = total_generation / total_load;
    flow_.voltages_pu.resize(buses_.size());
  }

  PowerFlow solve_flow() && {
    double target_mismatch_pu = std::numeric_limits<double>::max();
    int stalled_count = 0;
    for (int iteration = 0; iteration < max_iteration_count && stalled_count < max_stalled_count &&
                            flow_.load_scale > 0;
         ++iteration) {
      const double mismatch_pu = linearize_equations();
      if (mismatch_pu < tolerance_pu) {
        for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
          flow_.capacitor_mvar[bus] = flow_.capacitor_mvar[bus] * flow_.load_scale +
                                      compute_support_mvar(buses_[bus].voltage_pu);
        }
        return std::move(flow_);
      }
      ++stalled_count;
      if (mismatch_pu < target_mismatch_pu) {
        target_mismatch_pu = std::max(mismatch_pu / 2, min_stalled_mismatch_pu);
        stalled_count = 0;
      }
      apply_newton_step(iteration);
    }
    throw PowerFlowError(
        "the power flow does not converge: the lines cannot carry the dispatch; check output_mw, "
        "and that reactance_pu is on a {} MVA base",
        network_base_mva);
  }

 private:
  /// Fills the Jacobian and both right-hand sides. Returns the norm of the mismatch.
  double linearize_equations() {
    constexpr Complex j(0, 1);
    jacobian_.assign(network_.solver.get_entry_count(), Eigen::Matrix2d::Zero());
    for (std::size_t index = 0; index < buses_.size(); ++index) {
      const FlowBus& bus = buses_[index];
      flow_.voltages_pu[index] = std::polar(bus.voltage_pu, bus.angle_rad);
      const Complex self_power =
          std::conj(network_.admittance[index]) * bus.voltage_pu * bus.voltage_pu;
      const double supply = bus.compute_reactive_supply();
      const double supply_slope = bus.compute_supply_derivative() * bus.voltage_pu;
      mismatches_[index] =
          to_vector(Complex(bus.generation, supply) - flow_.load_scale * bus.load - self_power);
      scale_effects_[index] = to_vector(-bus.load);
      jacobian_[index] = to_block(0, 2.0 * self_power - j * supply_slope);
    }
    const auto add_transfer = [&](std::size_t from, std::size_t to, std::size_t entry) {
      if (jacobian_[entry].isZero(0)) {  // Parallel lines share an entry.
        const Complex power =
            flow_.voltages_pu[from] * std::conj(network_.admittance[entry] * flow_.voltages_pu[to]);
        mismatches_[from] -= to_vector(power);
        jacobian_[from] += to_block(j * power, power);
        jacobian_[entry] = to_block(-j * power, power);
      }
    };
    for (std::size_t index = 0; index < network_.lines.size(); ++index) {
      const LineParameters& line = network_.lines[index];
      const auto [forward, backward] = network_.solver.get_line_entries(index);
      add_transfer(to_index(line.from_bus), to_index(line.to_bus), forward);
      add_transfer(to_index(line.to_bus), to_index(line.from_bus), backward);
    }
    double squared_norm = 0;
    for (const Eigen::Vector2d& mismatch : mismatches_) {
      squared_norm += mismatch.squaredNorm();
    }
    return std::sqrt(squared_norm);
  }

  void apply_newton_step(int iteration) {
    // A source at bus 0 makes the Jacobian regular. The step of the load scale is the one that
    // leaves the angle of that bus unchanged, so the source supplies nothing.
    jacobian_[0](0, 0) += 1e3;
    network_.solver.factorize_matrix(
        jacobian_, [](const Eigen::Matrix2d& block) { return block.inverse().eval(); });
    network_.solver.solve_in_place(jacobian_, mismatches_);
    network_.solver.solve_in_place(jacobian_, scale_effects_);
    const double scale_step = -mismatches_[0][0] / scale_effects_[0][0];
    // The limit shrinks, so that the iteration cannot cycle between the corners of the Mvar curves.
    const double voltage_limit_pu = max_voltage_step_pu / (1 + 0.25 * iteration);
    double excess = 1;
    for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
      const Eigen::Vector2d& step = mismatches_[bus] += scale_step * scale_effects_[bus];
      excess = std::max(
          {excess, std::abs(step[0]) / max_angle_step_rad, std::abs(step[1]) / voltage_limit_pu});
    }
    for (std::size_t bus = 0; bus < buses_.size(); ++bus) {
      buses_[bus].angle_rad += mismatches_[bus][0] / excess;
      buses_[bus].voltage_pu *= 1 + mismatches_[bus][1] / excess;
    }
    flow_.load_scale += scale_step / excess;
  }

  const AcNetwork& network_;
  std::vector<FlowBus> buses_;
  std::vector<Eigen::Matrix2d> jacobian_;
  std::vector<Eigen::Vector2d> mismatches_;
  std::vector<Eigen::Vector2d> scale_effects_;
  PowerFlow flow_;
};

}  // namespace

AcOperatingPoint make_operating_point(const Grid& grid, const Dispatch& dispatch) {
  const std::vector<double> zeros(grid.buses.size());
  AcOperatingPoint point{zeros, zeros, to_unit_outputs(dispatch.output_mw, dispatch.idle_units)};
  for (const Feeder& feeder : grid.feeders) {
    point.load_mw[to_index(feeder.bus)] += feeder.peak_mw;
  }
  return point;
}

double compute_scheduled_reactive_pu(double bus_voltage_pu) {
  return std::clamp((1.05 - bus_voltage_pu) / voltage_droop_pu, min_scheduled_reactive_pu,
                    max_scheduled_reactive_pu);
}

PowerFlow solve_power_flow(const AcParameters& parameters, const AcNetwork& network,
                           const AcOperatingPoint& point) {
  if (const std::size_t island_count = network.solver.count_islands(); island_count != 1) {
    throw PowerFlowError("the lines in service must connect every substation, got {} islands",
                         island_count);
  }
  return PowerFlowSolver(parameters, network, point).solve_flow();
}

}  // namespace zomara
