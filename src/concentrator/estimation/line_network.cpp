#include "concentrator/estimation/line_network.hpp"

#include "concentrator/estimation/fleet_trace.hpp"
#include "model/ac/parameters.hpp"
#include "model/ac/simd.hpp"

namespace zomara {

namespace {

std::vector<LineParameters> list_closed_lines(const Grid& grid, const wire::GridModel& model) {
  std::vector<LineParameters> lines;
  for (std::uint32_t index = 0; index < grid.lines.size(); ++index) {
    if (!std::ranges::binary_search(model.open_lines(), index)) {
      const Line& line = grid.lines[index];
      const double reactance_pu = std::abs(line.reactance_pu);
      lines.push_back({line.from_bus, line.to_bus,
                       line.resistance_pu.value_or(typical_resistance_ratio * reactance_pu),
                       reactance_pu});
    }
  }
  return lines;
}

template <typename Vector>
void balance_injections(Vector& injections, const Eigen::VectorXd& loads_mw) {
  const auto weights = loads_mw.cwiseMax(1e-6);
  injections -= weights * (injections.sum() / weights.sum());
}

}  // namespace

LineNetwork::LineNetwork(const Grid& grid, const wire::GridModel& model)
    : LineNetwork(grid.buses.size(), list_closed_lines(grid, model)) {}

LineNetwork::LineNetwork(std::size_t bus_count, const std::vector<LineParameters>& lines)
    : solver_(bus_count, lines), factors_(solver_.get_entry_count()) {
  // It makes the matrix definite, and takes a negligible flow.
  constexpr double ground_mw_per_rad = 1e-3;
  std::fill_n(factors_.begin(), bus_count, ground_mw_per_rad);
  for (std::size_t index = 0; const LineParameters& line : lines) {
    branches_.push_back({to_index(line.from_bus), to_index(line.to_bus),
                         network_base_mva / line.reactance_pu,
                         line.resistance_pu / line.reactance_pu});
    solver_.add_branch(factors_, lines, index++, branches_.back().mw_per_rad);
  }
  solver_.factorize_matrix(factors_, [](double entry) { return 1 / entry; });
}

template <typename Real, typename Angles, typename Voltages>
Real LineNetwork::sum_losses_mw(const Angles& angles_rad, const Voltages& voltages_pu) const {
  constexpr double min_squared_voltage_pu = 0.25;
  Real losses_mw = 0;
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : branches_) {
    losses_mw += resistance_ratio * mw_per_rad *
                 simd::norm(std::complex<Real>(angles_rad[from] - angles_rad[to])) /
                 simd::max<Real>(voltages_pu[from] * voltages_pu[to], min_squared_voltage_pu);
  }
  return losses_mw;
}

Eigen::VectorXd LineNetwork::solve_angles_rad(Eigen::VectorXd injections_mw,
                                              const Eigen::VectorXd& loads_mw) const {
  balance_injections(injections_mw, loads_mw);
  solver_.solve_in_place(factors_, injections_mw);
  return injections_mw;
}

double LineNetwork::compute_losses_mw(const Eigen::VectorXd& angles_rad,
                                      const Eigen::VectorXd& voltages_pu) const {
  return sum_losses_mw<double>(angles_rad, voltages_pu);
}

template <typename Real>
void LineNetwork::solve_lanes(std::span<const FlowInput> inputs, std::vector<Flow>& flows) const {
  const Eigen::Index bus_count = inputs.front().injections_mva.size();
  std::vector<std::complex<Real>> values(bus_count, std::complex<Real>(0, 0));
  std::vector<Real> voltages_pu(bus_count, 0);
  for (std::size_t lane = 0; lane < inputs.size(); ++lane) {
    Eigen::VectorXcd injections_mva = inputs[lane].injections_mva;
    balance_injections(injections_mva, *inputs[lane].loads_mw);
    for (Eigen::Index bus = 0; bus < bus_count; ++bus) {
      simd::set_lane(values[bus], lane, injections_mva[bus]);
      simd::set_lane(voltages_pu[bus], lane, (*inputs[lane].voltages_pu)[bus]);
    }
  }
  solver_.solve_in_place(factors_, values);
  const auto losses_mw = simd::to_array(sum_losses_mw<Real>(values, voltages_pu));
  for (std::size_t lane = 0; lane < inputs.size(); ++lane) {
    Flow& flow = flows.emplace_back(Flow{Eigen::VectorXd(bus_count), losses_mw[lane]});
    for (Eigen::Index bus = 0; bus < bus_count; ++bus) {
      flow.angles_rad[bus] = simd::get_lane(values[bus], lane).real();
    }
  }
}

std::vector<LineNetwork::Flow> LineNetwork::solve_flows(std::span<const FlowInput> inputs) const {
  using Real = simd::Vector<double, flow_batch_size>;
  std::vector<Flow> flows;
  if (inputs.size() > 2 && simd::get_native_lane_count() >= flow_batch_size) {
    simd::run_vectorized<Real>([&] { solve_lanes<Real>(inputs, flows); });
  } else {
    for (const FlowInput& input : inputs) {
      solve_lanes<double>({&input, 1}, flows);
    }
  }
  return flows;
}

Eigen::VectorXcd LineNetwork::compute_exports_mva(const Eigen::VectorXd& angles_rad,
                                                  const Eigen::VectorXd& voltages_pu) const {
  const Eigen::VectorXcd phasors_pu = voltages_pu.binaryExpr(
      angles_rad, [](double voltage_pu, double rad) { return std::polar(voltage_pu, rad); });
  Eigen::VectorXcd currents = Eigen::VectorXcd::Zero(phasors_pu.size());
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : branches_) {
    const std::complex<double> current = (phasors_pu[from] - phasors_pu[to]) * mw_per_rad *
                                         std::complex<double>(resistance_ratio, -1) /
                                         (1 + resistance_ratio * resistance_ratio);
    currents[from] += current;
    currents[to] -= current;
  }
  return phasors_pu.cwiseProduct(currents.conjugate());
}

}  // namespace zomara
