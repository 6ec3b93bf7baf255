#pragma once

#include <functional>

#include "model/ac/network.hpp"

namespace zomara {

/// Returns the current that the devices at a bus inject at a voltage.
using BusCurrentFunction = std::function<Complex(std::size_t bus, Complex voltage_pu)>;

struct NetworkSolution {
  std::vector<Complex> voltages_pu;
  /// Whether the solution is past the nose of a power-voltage curve. A source of constant power is
  /// there if its short-circuit ratio is under about 1.
  bool is_on_lower_branch = false;
};

/// Solves the network by Newton's method. Returns nothing if no solution is near `voltages_pu`.
std::optional<NetworkSolution> find_nearest_solution(const AcNetwork<double>& network,
                                                     const BusCurrentFunction& compute_current_pu,
                                                     std::vector<Complex> voltages_pu);

}  // namespace zomara
