#include "model/dynamics/network.hpp"

#include <Eigen/Cholesky>

namespace zomara {

ReducedNetwork reduce_network(std::size_t bus_count, const std::vector<Line>& lines,
                              const std::vector<Unit>& units, const std::vector<bool>& is_online) {
  constexpr double base_mva = 100;
  // Power balance at the buses: susceptance * bus angles = coupling * rotor angles - load changes.
  Eigen::MatrixXd susceptance = Eigen::MatrixXd::Zero(bus_count, bus_count);
  Eigen::MatrixXd coupling = Eigen::MatrixXd::Zero(bus_count, units.size());
  for (const Line& line : lines) {
    const double mw_per_rad = base_mva / line.reactance_pu;
    const auto from = to_index(line.from_bus);
    const auto to = to_index(line.to_bus);
    susceptance(from, from) += mw_per_rad;
    susceptance(to, to) += mw_per_rad;
    susceptance(from, to) -= mw_per_rad;
    susceptance(to, from) -= mw_per_rad;
  }
  for (std::size_t unit = 0; unit < units.size(); ++unit) {
    if (is_online[unit]) {
      coupling(to_index(units[unit].bus), unit) = units[unit].synchronizing_mw_per_rad;
    }
  }
  susceptance.diagonal() += coupling.rowwise().sum();

  ReducedNetwork network;
  network.bus_weights = susceptance.llt().solve(coupling);
  network.stiffness_mw_per_rad = -coupling.transpose() * network.bus_weights;
  network.stiffness_mw_per_rad.diagonal() += coupling.colwise().sum().transpose();
  return network;
}

}  // namespace zomara
