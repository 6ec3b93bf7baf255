#pragma once

#include <Eigen/SparseCore>
#include <map>
#include <span>

#include "model/signatures/response_model.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

/// Training takes time in proportion to this, whatever the size of the grid.
inline constexpr std::size_t max_equivalent_bus_count = 64;

/// A dynamic Ward equivalent: a small grid whose buses behave as some buses of a large one do.
struct GridEquivalent {
  /// Moves `values`, which are by bus of the large grid, to the buses of the equivalent.
  Eigen::VectorXd distribute_values(std::span<const double> values) const;

  /// The bus of the equivalent that has the largest weight for `bus` of the large grid.
  std::uint32_t find_nearest_bus(std::uint32_t bus) const;

  Grid grid;
  ModelInputs inputs;
  /// A row for each bus of the large grid, with a sum of 1. It interpolates that bus's phasor from
  /// those of the equivalent, and is also the share of its injection that each of them takes.
  Eigen::SparseMatrix<double, Eigen::RowMajor> weights;
  /// For each kept unit of the large grid, its index in `grid`.
  std::map<std::uint32_t, std::uint32_t> unit_indexes;
  /// The buses of the large grid that have feeders, in at most `max_bus_group_count` groups that
  /// measure nearly the same.
  std::vector<std::vector<std::uint32_t>> groups;
};

/// Keeps `kept_units` and their buses, and merges the other online units. A grid with at most
/// `max_equivalent_bus_count` buses, or with islands, is its own equivalent.
GridEquivalent reduce_grid(const Grid& grid, const ModelInputs& inputs,
                           std::span<const std::uint32_t> kept_units);

}  // namespace zomara
