#include "model/trace/bus_weights.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/ac/parameters.hpp"

namespace zomara {
namespace {

/// Gauss-Seidel sweeps. They converge for gaps of a few adjacent buses.
constexpr int sweep_count = 12;

void normalize_weights(std::vector<double>& weights) {
  const double total = std::reduce(weights.begin(), weights.end());
  for (double& weight : weights) {
    weight = total > 0 ? weight / total : 1.0 / weights.size();
  }
}

}  // namespace

BusWeights::BusWeights(const Grid& grid, const wire::GridModel& model,
                       const std::vector<bool>& is_online)
    : inertia(grid.buses.size()), load(grid.buses.size()) {
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    inertia[to_index(grid.units[unit].bus)] +=
        is_online[unit] ? grid.units[unit].get_kinetic_energy_mw_s() : 0;
  }
  std::ranges::transform(model.bus_load_mw(), load.begin(),
                         [](double load_mw) { return std::max(load_mw, 0.0); });
  normalize_weights(inertia);
  normalize_weights(load);
}

BusGraph::BusGraph(const Grid& grid, const wire::GridModel& model) : neighbors_(grid.buses.size()) {
  for (std::uint32_t index = 0; index < grid.lines.size(); ++index) {
    if (!std::ranges::binary_search(model.open_lines(), index)) {
      const Line& line = grid.lines[index];
      const auto mw_per_rad = static_cast<float>(network_base_mva / std::abs(line.reactance_pu));
      neighbors_[to_index(line.from_bus)].push_back({to_index(line.to_bus), mw_per_rad});
      neighbors_[to_index(line.to_bus)].push_back({to_index(line.from_bus), mw_per_rad});
    }
  }
}

void BusGraph::fill_missing_values(std::span<float> values) const {
  std::vector<std::size_t> missing_buses;
  double total = 0;
  for (std::size_t bus = 0; bus < values.size(); ++bus) {
    if (std::isnan(values[bus])) {
      missing_buses.push_back(bus);
    } else {
      total += values[bus];
    }
  }
  // One sweep is exact for any other bus.
  std::vector<std::size_t> adjacent_missing_buses;
  std::ranges::copy_if(missing_buses, std::back_inserter(adjacent_missing_buses),
                       [&](std::size_t bus) {
                         return std::ranges::any_of(neighbors_[bus], [&](const Neighbor& neighbor) {
                           return std::isnan(values[neighbor.bus]);
                         });
                       });
  for (const std::size_t bus : missing_buses) {
    values[bus] = total / std::max<std::size_t>(1, values.size() - missing_buses.size());
  }
  for (int sweep = 0; sweep < sweep_count; ++sweep) {
    for (const std::size_t bus : sweep == 0 ? missing_buses : adjacent_missing_buses) {
      float sum = 0;
      float weight = 0;
      for (const Neighbor& neighbor : neighbors_[bus]) {
        sum += neighbor.mw_per_rad * values[neighbor.bus];
        weight += neighbor.mw_per_rad;
      }
      values[bus] = weight > 0 ? sum / weight : values[bus];
    }
  }
}

float BusGraph::find_lowest_neighbor(std::span<const float> values, std::size_t bus) const {
  float lowest = std::nanf("");
  for (const Neighbor& neighbor : neighbors_[bus]) {
    lowest = std::fmin(lowest, values[neighbor.bus]);
  }
  return lowest;
}

double BusGraph::sum_susceptance(std::size_t bus) const {
  return std::transform_reduce(neighbors_[bus].begin(), neighbors_[bus].end(), 0.0, std::plus(),
                               [](const Neighbor& neighbor) { return neighbor.mw_per_rad; });
}

std::vector<std::size_t> BusGraph::list_zones(const std::vector<bool>& is_missing) const {
  std::vector<std::size_t> zones(neighbors_.size());
  std::iota(zones.begin(), zones.end(), 0);
  // Until the end, `zones` is a forest whose roots name the zones.
  const auto find_root = [&zones](std::size_t bus) {
    while (zones[bus] != bus) {
      zones[bus] = zones[zones[bus]];
      bus = zones[bus];
    }
    return bus;
  };
  for (std::size_t bus = 0; bus < zones.size(); ++bus) {
    if (is_missing[bus]) {
      const std::size_t root = find_root(bus);
      for (const Neighbor& neighbor : neighbors_[bus]) {
        zones[find_root(neighbor.bus)] = root;
      }
    }
  }
  for (std::size_t bus = 0; bus < zones.size(); ++bus) {
    zones[bus] = find_root(bus);
  }
  return zones;
}

}  // namespace zomara
