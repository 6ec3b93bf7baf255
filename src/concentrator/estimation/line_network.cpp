#include "concentrator/estimation/line_network.hpp"

#include "concentrator/estimation/fleet_trace.hpp"
#include "model/ac/parameters.hpp"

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

template <typename Vector>
Vector LineNetwork::solve_injections(Vector injections, const Eigen::VectorXd& loads_mw) const {
  const auto weights = loads_mw.cwiseMax(1e-6);
  injections -= weights * (injections.sum() / weights.sum());
  solver_.solve_in_place(factors_, injections);
  return injections;
}

template <typename Vector>
double LineNetwork::sum_losses_mw(const Vector& angles_rad,
                                  const Eigen::VectorXd& voltages_pu) const {
  constexpr double min_squared_voltage_pu = 0.25;
  double losses_mw = 0;
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : branches_) {
    losses_mw += resistance_ratio * mw_per_rad *
                 Eigen::numext::abs2(angles_rad[from] - angles_rad[to]) /
                 std::max(voltages_pu[from] * voltages_pu[to], min_squared_voltage_pu);
  }
  return losses_mw;
}

Eigen::VectorXd LineNetwork::solve_angles_rad(Eigen::VectorXd injections_mw,
                                              const Eigen::VectorXd& loads_mw) const {
  return solve_injections(std::move(injections_mw), loads_mw);
}

double LineNetwork::compute_losses_mw(const Eigen::VectorXd& angles_rad,
                                      const Eigen::VectorXd& voltages_pu) const {
  return sum_losses_mw(angles_rad, voltages_pu);
}

LineNetwork::Flow LineNetwork::solve_flow(Eigen::VectorXcd injections_mva,
                                          const Eigen::VectorXd& loads_mw,
                                          const Eigen::VectorXd& voltages_pu) const {
  const Eigen::VectorXcd angles_rad = solve_injections(std::move(injections_mva), loads_mw);
  return {angles_rad.real(), sum_losses_mw(angles_rad, voltages_pu)};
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
