#include "model/training/hypotheses.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "model/signatures/unit_states.hpp"

namespace zomara {
namespace {

/// With the units, this fills the one datagram of a vote.
constexpr std::size_t max_location_count = 48;

/// Within a range of this ratio a trace is nearly linear in the size of the loss.
constexpr double range_ratio = 2.2;

/// A loss below all ranges is under a tenth of the largest, and leaves time for the power balance.
constexpr int range_count = 3;

/// Ranges extend past the largest credible loss, so that one is not at their edge.
constexpr double size_margin = 1.1;

// Prior probabilities. The evidence outweighs any reasonable choice within a few samples.
constexpr double unit_probability = 0.7;
constexpr double offline_unit_weight = 0.02;  ///< It may have started since the telemetry.

/// Farthest-point sampling, by the reactance along the shortest path.
std::vector<std::uint32_t> select_locations(const Grid& grid) {
  std::vector<double> distances_pu(grid.buses.size(), std::numeric_limits<double>::max());
  std::vector<std::uint32_t> buses;
  while (buses.size() < std::min(grid.buses.size(), max_location_count)) {
    buses.push_back(std::ranges::max_element(distances_pu) - distances_pu.begin());
    distances_pu[buses.back()] = 0;
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (const Line& line : grid.lines) {
        double& from_pu = distances_pu[to_index(line.from_bus)];
        double& to_pu = distances_pu[to_index(line.to_bus)];
        const double path_pu = std::min(from_pu, to_pu) + std::abs(line.reactance_pu);
        if (path_pu < std::max(from_pu, to_pu)) {
          (from_pu > to_pu ? from_pu : to_pu) = path_pu;
          has_changed = true;
        }
      }
    }
  }
  return buses;
}

void add_size_ranges(wire::Hypothesis source, double max_mw, double min_mw,
                     std::vector<wire::Hypothesis>& hypotheses) {
  const double probability_per_mw = source.probability() / max_mw;
  double high_mw = max_mw;
  for (int count = 0; count < range_count && high_mw > min_mw; ++count, high_mw /= range_ratio) {
    const double width_mw = high_mw - high_mw / range_ratio;
    source.set_mean_mw(high_mw - width_mw / 2);
    source.set_sigma_mw(width_mw / 2 / std::numbers::sqrt3);
    source.set_probability(probability_per_mw * width_mw);
    hypotheses.push_back(source);
  }
}

}  // namespace

std::vector<wire::Hypothesis> list_hypotheses(const Grid& grid, const ModelInputs& inputs) {
  const double load_mw = std::reduce(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end());
  const double max_mw =
      size_margin * std::min(load_mw / 2, std::ranges::max(grid.units, {}, &Unit::max_mw).max_mw);
  const double min_mw = max_mw / std::pow(range_ratio, range_count);
  std::vector<wire::Hypothesis> hypotheses;
  if (!(max_mw > 0)) {
    return hypotheses;
  }
  const std::vector<std::uint32_t> units = list_tabled_units(grid);
  for (const std::uint32_t unit : units) {
    wire::Hypothesis source;
    source.set_unit(unit);
    source.set_bus(to_index(grid.units[unit].bus));
    source.set_probability(unit_probability / units.size() *
                           (inputs.output_mw[unit] ? 1 : offline_unit_weight));
    add_size_ranges(source, size_margin * grid.units[unit].max_mw, min_mw, hypotheses);
  }
  const std::vector<std::uint32_t> buses = select_locations(grid);
  for (const std::uint32_t bus : buses) {
    wire::Hypothesis source;
    source.set_bus(bus);
    source.set_probability((1 - unit_probability) / buses.size());
    add_size_ranges(source, max_mw, min_mw, hypotheses);
  }
  return hypotheses;
}

}  // namespace zomara
