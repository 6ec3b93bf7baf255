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

  /// The MW that each bus exports into its lines at these angles.
  std::vector<float> compute_exports_mw(std::span<const float> angles_rad) const;

  /// A step of one bus's reading appears as an export that all of its neighbours import. Removes
  /// each such pattern from `exports`, up to `max_step` in angle or voltage.
  void remove_reading_steps(std::span<float> exports, float max_step) const;

  /// A line that is open, though reported closed, appears as an export of its whole computed flow
  /// at one end and an import at the other. Removes each that spans over `min_rad` from both
  /// exports.
  void remove_open_lines(std::span<const float> angles_rad, std::span<const float> voltages_pu,
                         float min_rad, std::span<float> exports_mw,
                         std::span<float> exports_mvar) const;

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
