#pragma once

#include <Eigen/SparseCholesky>
#include <span>

#include "common/core/grid.hpp"

namespace zomara {

/// The Kron reduction of a connected network of reactances to a few retained buses.
///
/// With the first retained bus as the reference, the network has an impedance matrix Z. Retaining a
/// bus is one step of a pivoted Cholesky factorization Z = F F' + R, in which R is the impedance
/// matrix with all retained buses grounded. So the time is linear in the bus count.
class NetworkReduction {
 public:
  NetworkReduction(std::size_t bus_count, std::span<const Line> lines, std::uint32_t first_bus);

  /// It has no effect if `bus` is already retained.
  void retain_bus(std::uint32_t bus);

  /// Retains buses until there are `count`. Each is the one that most reduces the angles that
  /// `injections` drive between all buses and the retained ones.
  void retain_central_buses(const Eigen::VectorXd& injections, std::size_t count);

  const std::vector<std::uint32_t>& get_retained_buses() const { return retained_buses_; }

  /// R times `injections`: each bus's angle against its interpolation from the retained buses.
  Eigen::VectorXd compute_local_angles(const Eigen::VectorXd& injections) const;

  /// That interpolation, with a row for each bus and a column for each retained one.
  Eigen::MatrixXd compute_weights() const;

  /// F. The squared distance of two rows is the reactance between their buses' interpolations.
  const Eigen::MatrixXd& get_coordinates() const { return factors_; }

  /// The exact reduction connects nearly all pairs of retained buses. This returns at most
  /// `max_count` of those lines, with the reactances that best keep the impedances between buses.
  /// Their ends are indexes of `get_retained_buses()`.
  std::vector<Line> fit_lines(std::size_t max_count) const;

 private:
  Eigen::MatrixXd select_retained_factors() const;

  Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>> solver_;
  Eigen::MatrixXd factors_;
  Eigen::VectorXd local_reactances_pu_;  ///< The diagonal of R.
  std::vector<std::uint32_t> retained_buses_;
};

}  // namespace zomara
