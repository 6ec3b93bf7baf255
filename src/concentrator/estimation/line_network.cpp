#include "concentrator/estimation/line_network.hpp"

#include "concentrator/estimation/fleet_trace.hpp"
#include "model/ac/parameters.hpp"

namespace zomara {

LineNetwork::LineNetwork(const Grid& grid, const wire::GridModel& model) {
  // It makes the matrix definite, and takes a negligible flow.
  constexpr double ground_mw_per_rad = 1e-3;
  const auto bus_count = std::ssize(grid.buses);
  std::vector<Eigen::Triplet<double>> entries;
  entries.reserve(bus_count + 4 * grid.lines.size());
  for (int bus = 0; bus < bus_count; ++bus) {
    entries.emplace_back(bus, bus, ground_mw_per_rad);
  }
  for (std::uint32_t index = 0; index < grid.lines.size(); ++index) {
    if (std::ranges::binary_search(model.open_lines(), index)) {
      continue;
    }
    const Line& line = grid.lines[index];
    const double reactance_pu = std::abs(line.reactance_pu);
    const Branch& branch = branches_.emplace_back(
        Branch{to_index(line.from_bus), to_index(line.to_bus), network_base_mva / reactance_pu,
               line.resistance_pu ? *line.resistance_pu / reactance_pu : typical_resistance_ratio});
    entries.emplace_back(branch.from_bus, branch.from_bus, branch.mw_per_rad);
    entries.emplace_back(branch.to_bus, branch.to_bus, branch.mw_per_rad);
    entries.emplace_back(branch.from_bus, branch.to_bus, -branch.mw_per_rad);
    entries.emplace_back(branch.to_bus, branch.from_bus, -branch.mw_per_rad);
  }
  Eigen::SparseMatrix<double> matrix(bus_count, bus_count);
  matrix.setFromTriplets(entries.begin(), entries.end());
  solver_ = std::make_unique<Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>>>(matrix);
}

Eigen::VectorXd LineNetwork::solve_angles_rad(Eigen::VectorXd injections_mw,
                                              const Eigen::VectorXd& loads_mw) const {
  const Eigen::VectorXd weights = loads_mw.cwiseMax(1e-6);
  injections_mw -= weights * (injections_mw.sum() / weights.sum());
  return solver_->solve(injections_mw);
}

double LineNetwork::compute_losses_mw(const Eigen::VectorXd& angles_rad,
                                      const Eigen::VectorXd& voltages_pu) const {
  constexpr double min_squared_voltage_pu = 0.25;
  double losses_mw = 0;
  for (const auto& [from, to, mw_per_rad, resistance_ratio] : branches_) {
    losses_mw += resistance_ratio * mw_per_rad * std::pow(angles_rad[from] - angles_rad[to], 2) /
                 std::max(voltages_pu[from] * voltages_pu[to], min_squared_voltage_pu);
  }
  return losses_mw;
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
