#include "model/contingency/contingency.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include <fmt/format.h>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/biconnected_components.hpp>

#include "model/ac/operating_point.hpp"

namespace zomara {
namespace {

using SizedContingency = std::pair<double, Contingency>;

std::vector<Contingency> sort_by_size(std::vector<SizedContingency> entries) {
  std::ranges::stable_sort(entries, std::greater(), &SizedContingency::first);
  std::vector<Contingency> contingencies;
  contingencies.reserve(entries.size());
  for (auto& [mw, contingency] : entries) {
    contingencies.push_back(std::move(contingency));
  }
  return contingencies;
}

Islands find_remaining_islands(const Grid& grid, const ModelInputs& inputs,
                               const Contingency& contingency) {
  struct Ends {
    BusId from_bus;
    BusId to_bus;
  };
  std::vector<Ends> closed_lines;
  for (std::uint32_t line = 0; line < grid.lines.size(); ++line) {
    if (!std::ranges::binary_search(inputs.open_lines, line) &&
        !std::ranges::binary_search(contingency.lines, line)) {
      closed_lines.push_back({grid.lines[line].from_bus, grid.lines[line].to_bus});
    }
  }
  return {grid.buses.size(), closed_lines};
}

/// Returns each island's share of the generation by its load, less its own units' output.
std::vector<double> sum_imports_mw(const Grid& grid, const ModelInputs& inputs,
                                   const Islands& islands) {
  const double load_mw = std::reduce(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end());
  const double ratio = load_mw > 0 ? sum_outputs_mw(inputs.output_mw) / load_mw : 0;
  std::vector<double> imports_mw(islands.get_count());
  for (std::size_t bus = 0; bus < grid.buses.size() && islands.get_count() > 1; ++bus) {
    imports_mw[islands.get_island(to_id<BusId>(bus))] += ratio * inputs.bus_load_mw[bus];
  }
  for (std::size_t unit = 0; unit < grid.units.size() && islands.get_count() > 1; ++unit) {
    imports_mw[islands.get_island(grid.units[unit].bus)] -= inputs.output_mw[unit].value_or(0);
  }
  return imports_mw;
}

/// A bridge is the only edge of its biconnected component. Parallel lines are one edge.
std::vector<std::uint32_t> find_bridges(const Grid& grid, const ModelInputs& inputs) {
  std::map<std::pair<BusId, BusId>, std::vector<std::uint32_t>> corridors;
  for (std::uint32_t line = 0; line < grid.lines.size(); ++line) {
    if (!std::ranges::binary_search(inputs.open_lines, line)) {
      corridors[std::minmax(grid.lines[line].from_bus, grid.lines[line].to_bus)].push_back(line);
    }
  }
  struct Edge {
    const std::vector<std::uint32_t>* lines = nullptr;
    std::size_t component = 0;
  };
  boost::adjacency_list<boost::vecS, boost::vecS, boost::undirectedS, boost::no_property, Edge>
      graph(grid.buses.size());
  for (const auto& [ends, lines] : corridors) {
    boost::add_edge(to_index(ends.first), to_index(ends.second), {&lines}, graph);
  }
  std::vector<std::vector<std::uint32_t>> components(
      boost::biconnected_components(graph, boost::get(&Edge::component, graph)));
  for (const auto edge : boost::make_iterator_range(boost::edges(graph))) {
    std::ranges::copy(*graph[edge].lines, std::back_inserter(components[graph[edge].component]));
  }
  std::vector<std::uint32_t> bridges;
  for (const std::vector<std::uint32_t>& lines : components) {
    if (lines.size() == 1) {
      bridges.push_back(lines.front());
    }
  }
  std::ranges::sort(bridges);
  return bridges;
}

}  // namespace

std::string describe_contingency(const Grid& grid, const Contingency& contingency) {
  std::vector<std::string_view> names;
  names.reserve(contingency.units.size());
  for (const UnitId unit : contingency.units) {
    names.emplace_back(grid[unit].name);
  }
  for (const std::uint32_t line : contingency.lines) {
    names.emplace_back(grid.lines[line].name);
  }
  return fmt::format("{}", fmt::join(names, " + "));
}

ModelInputs make_dispatch_inputs(const Grid& grid, const Dispatch& dispatch) {
  AcOperatingPoint point = make_operating_point(grid, dispatch);
  const double scale = (1 - typical_line_loss_share) * sum_outputs_mw(point.output_mw) /
                       std::reduce(point.load_mw.begin(), point.load_mw.end());
  for (double& mw : point.load_mw) {
    mw *= scale;
  }
  return {.output_mw = std::move(point.output_mw), .bus_load_mw = std::move(point.load_mw)};
}

ContingencyBalance balance_contingency(const Grid& grid, const ModelInputs& inputs,
                                       const Contingency& contingency) {
  ContingencyBalance balance{find_remaining_islands(grid, inputs, contingency)};
  std::vector<double> deficits_mw = sum_imports_mw(grid, inputs, balance.islands);
  for (const UnitId unit : contingency.units) {
    deficits_mw[balance.islands.get_island(grid[unit].bus)] +=
        inputs.output_mw[to_index(unit)].value_or(0);
  }
  balance.deficits_mw.resize(deficits_mw.size());
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (inputs.output_mw[unit] && grid.units[unit].is_synchronous() &&
        !std::ranges::binary_search(contingency.units, to_id<UnitId>(unit))) {
      const std::size_t island = balance.islands.get_island(grid.units[unit].bus);
      balance.deficits_mw[island] = deficits_mw[island];
    }
  }
  return balance;
}

std::vector<Contingency> list_station_contingencies(const Grid& grid, const ModelInputs& inputs) {
  std::vector<std::set<UnitId>> own_units(grid.buses.size());
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (inputs.output_mw[unit]) {
      own_units[to_index(grid.units[unit].bus)].insert(to_id<UnitId>(unit));
    }
  }
  std::vector<std::set<UnitId>> near_units = own_units;
  for (const Line& line : grid.lines) {
    const std::size_t from = to_index(line.from_bus);
    const std::size_t to = to_index(line.to_bus);
    if (!own_units[from].empty() && !own_units[to].empty()) {
      near_units[from].insert(own_units[to].begin(), own_units[to].end());
      near_units[to].insert(own_units[from].begin(), own_units[from].end());
    }
  }
  std::set<std::set<UnitId>> stations(own_units.begin(), own_units.end());
  stations.insert(near_units.begin(), near_units.end());
  std::vector<SizedContingency> entries;
  for (const std::set<UnitId>& units : stations) {
    double mw = 0;
    for (const UnitId unit : units) {
      mw += inputs.output_mw[to_index(unit)].value_or(0);
    }
    if (units.size() > 1) {
      entries.emplace_back(mw, Contingency{{units.begin(), units.end()}});
    }
  }
  return sort_by_size(std::move(entries));
}

std::vector<Contingency> list_splitting_lines(const Grid& grid, const ModelInputs& inputs) {
  std::vector<SizedContingency> lines;
  for (const std::uint32_t line : find_bridges(grid, inputs)) {
    const Contingency contingency{.lines = {line}};
    const Islands islands = find_remaining_islands(grid, inputs, contingency);
    lines.emplace_back(std::ranges::max(sum_imports_mw(grid, inputs, islands)), contingency);
  }
  return sort_by_size(std::move(lines));
}

}  // namespace zomara
