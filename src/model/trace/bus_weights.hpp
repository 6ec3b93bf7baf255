#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/core/grid.hpp"
#include "model/signatures/response_model.hpp"

namespace zomara {

/// Frequency weighted by inertia, voltage by load, frequency by load and voltage by inertia. The
/// first follows the centre of inertia, in which the swings between units cancel.
using FleetMeans = std::array<double, fleet_mean_count>;

/// Weights by bus, each summing to 1.
struct BusWeights {
  /// `is_online` is by unit.
  BusWeights(const Grid& grid, const wire::GridModel& model, const std::vector<bool>& is_online);

  FleetMeans compute_means(std::span<const float> frequencies,
                           std::span<const float> voltages) const;

  std::vector<double> inertia;
  std::vector<double> load;
};

/// The lines that are in service, as susceptances.
class BusGraph {
 public:
  BusGraph(const Grid& grid, const wire::GridModel& model);

  /// Replaces each NaN by the value that the bus would have with no source or load of its own.
  void fill_missing_values(std::span<float> values) const;

  /// The MW that each bus exports into its lines at these angles.
  std::vector<float> compute_exports_mw(std::span<const float> angles_rad) const;

  bool are_adjacent(std::size_t bus, std::size_t other_bus) const;

 private:
  struct Neighbor {
    std::uint32_t bus;
    float mw_per_rad;
  };

  std::vector<std::vector<Neighbor>> neighbors_;  ///< By bus.
};

}  // namespace zomara
