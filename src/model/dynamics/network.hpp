#pragma once

#include <vector>

#include <Eigen/Core>

#include "common/core/grid.hpp"

namespace zomara {

/// The DC network reduced to the rotors. Offline units have zero rows and columns.
///
///   electrical power of the units = stiffness * rotor angles + bus_weights^T * bus load changes
///   frequency of the buses        = bus_weights * rotor speeds
struct ReducedNetwork {
  Eigen::MatrixXd stiffness_mw_per_rad;  ///< Units by units.
  Eigen::MatrixXd bus_weights;           ///< Buses by units; each row sums to 1.
};

/// `is_online` has an entry for each unit, and at least one is true.
ReducedNetwork reduce_network(std::size_t bus_count, const std::vector<Line>& lines,
                              const std::vector<Unit>& units, const std::vector<bool>& is_online);

}  // namespace zomara
