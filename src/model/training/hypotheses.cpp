#include "model/training/hypotheses.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>

#include "model/signatures/unit_states.hpp"

namespace zomara {
namespace {

/// A prior probability. The evidence outweighs any reasonable choice within a few samples.
constexpr double unit_probability = 0.7;

/// A relay's fit takes time in proportion to this.
constexpr std::size_t max_unit_source_count = 16;

/// Below this share of its rating, a unit is starting or stopping.
constexpr double min_output_share = 0.25;

struct Locations {
  std::vector<std::uint32_t> buses;
  std::vector<std::size_t> nearest_indexes;  ///< By bus of the grid, an index of `buses`.
};

/// Farthest-point sampling, by the reactance along the shortest path.
Locations select_locations(const Grid& grid, std::size_t max_count) {
  std::vector<double> distances_pu(grid.buses.size(), std::numeric_limits<double>::max());
  std::vector<std::uint32_t> buses;
  std::vector<std::size_t> nearest_indexes(grid.buses.size());
  while (buses.size() < std::min(grid.buses.size(), max_count)) {
    buses.push_back(std::ranges::max_element(distances_pu) - distances_pu.begin());
    distances_pu[buses.back()] = 0;
    nearest_indexes[buses.back()] = buses.size() - 1;
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (const Line& line : grid.lines) {
        double& from_pu = distances_pu[to_index(line.from_bus)];
        double& to_pu = distances_pu[to_index(line.to_bus)];
        const double path_pu = std::min(from_pu, to_pu) + std::abs(line.reactance_pu);
        if (path_pu < std::max(from_pu, to_pu)) {
          const std::size_t bus = to_index(from_pu > to_pu ? line.from_bus : line.to_bus);
          distances_pu[bus] = path_pu;
          nearest_indexes[bus] = buses.size() - 1;
          has_changed = true;
        }
      }
    }
  }
  return {buses, nearest_indexes};
}

double compute_max_loss_mw(const Grid& grid, const ModelInputs& inputs) {
  const double load_mw = std::reduce(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end());
  return std::min(load_mw / 2, std::ranges::max(grid.units, {}, &Unit::max_mw).max_mw);
}

}  // namespace

std::vector<LossSource> list_sources(const Grid& grid, const ModelInputs& inputs, double min_mw,
                                     std::size_t region_count) {
  std::vector<LossSource> sources;
  const auto add_source = [&](std::uint32_t bus, double max_mw, double probability) {
    wire::Hypothesis& hypothesis = sources.emplace_back().hypothesis;
    hypothesis.set_bus(bus);
    hypothesis.set_mean_mw(std::midpoint(min_output_share * max_mw, max_mw));
    hypothesis.set_sigma_mw((max_mw - hypothesis.mean_mw()) / std::numbers::sqrt3);
    hypothesis.set_probability(probability);
  };
  const double max_loss_mw = compute_max_loss_mw(grid, inputs);
  if (!(max_loss_mw > min_mw)) {
    return sources;
  }
  const Locations regions = select_locations(grid, region_count);
  for (std::size_t region = 0; region < regions.buses.size(); ++region) {
    add_source(regions.buses[region], max_loss_mw,
               (1 - unit_probability) * std::ranges::count(regions.nearest_indexes, region) /
                   grid.buses.size());
  }
  for (std::uint32_t bus = 0; bus < grid.buses.size(); ++bus) {
    sources[regions.nearest_indexes[bus]].buses.push_back(bus);
  }
  std::vector<std::uint32_t> units = list_tabled_units(grid);
  std::erase_if(units, [&](std::uint32_t unit) {
    return !inputs.output_mw[unit] || grid.units[unit].max_mw <= min_mw;
  });
  std::ranges::stable_sort(units, std::greater(),
                           [&](std::uint32_t unit) { return grid.units[unit].max_mw; });
  for (const std::uint32_t unit :
       std::span(units).first(std::min(units.size(), max_unit_source_count))) {
    add_source(to_index(grid.units[unit].bus), grid.units[unit].max_mw,
               unit_probability / units.size());
    sources.back().hypothesis.set_unit(unit);
    sources.back().buses = {sources.back().hypothesis.bus()};
  }
  return sources;
}

}  // namespace zomara
