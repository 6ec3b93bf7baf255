#pragma once

#include <span>
#include <vector>

#include "common/core/grid.hpp"
#include "model/signatures/response_model.hpp"

namespace zomara {

/// Weights by bus, each summing to 1.
struct BusWeights {
  /// `is_online` is by unit.
  BusWeights(const Grid& grid, const wire::GridModel& model, const std::vector<bool>& is_online);

  std::vector<double> inertia;
  std::vector<double> load;
};

/// The lines that are in service, as susceptances.
class BusGraph {
 public:
  BusGraph(const Grid& grid, const wire::GridModel& model);

  /// Replaces each NaN by the value that the bus would have with no source or load of its own.
  void fill_missing_values(std::span<float> values) const;

  /// The least of `values` among the neighbours of `bus`, or NaN if none has a value.
  float find_lowest_neighbor(std::span<const float> values, std::size_t bus) const;

  /// The MW that `bus` exports for each radian of its own angle.
  double sum_susceptance(std::size_t bus) const;

  /// Joins each missing bus with its neighbours. Returns, by bus, one bus that stands for its
  /// group.
  std::vector<std::size_t> list_zones(const std::vector<bool>& is_missing) const;

 private:
  struct Neighbor {
    std::uint32_t bus;
    float mw_per_rad;
  };

  std::vector<std::vector<Neighbor>> neighbors_;  ///< By bus.
};

}  // namespace zomara
