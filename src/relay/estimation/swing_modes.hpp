#pragma once

#include <array>
#include <vector>

#include <Eigen/Core>

#include "model/dynamics/network.hpp"

namespace zomara {

/// The undamped electromechanical modes of one network, without the centre-of-inertia mode.
class SwingModes {
 public:
  /// `inertia_mw_s_per_hz` is M of the swing equation by unit, and 0 for an offline unit.
  SwingModes(const ReducedNetwork& network, const Eigen::VectorXd& inertia_mw_s_per_hz);

  /// A slow and a fast frequency that span the modes.
  std::array<double, 2> select_frequencies_rad_per_s() const;

  /// Divides each mode between the two frequencies and returns the amplitudes at each (see
  /// `wire::SwingResponse`), buses by steps. A column of `steps` is one step's share at each bus.
  std::array<Eigen::MatrixXd, 2> compute_amplitudes(
      const std::array<double, 2>& frequencies_rad_per_s, const Eigen::MatrixXd& steps) const;

 private:
  Eigen::ArrayXd frequencies_rad_per_s_;  ///< Ascending.
  Eigen::MatrixXd bus_shapes_;  ///< Buses by modes; the centre-of-inertia mode would be all ones.
};

/// Removes an online unit by Kron reduction of its rotor. Another unit must be online.
ReducedNetwork remove_unit(const ReducedNetwork& network, Eigen::Index unit);

}  // namespace zomara
