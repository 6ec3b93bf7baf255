#include "coordinator/node/island_finder.hpp"

#include <algorithm>

#include "common/core/firm_capacity.hpp"
#include "model/ac/islands.hpp"

namespace zomara {
namespace {

struct Connection {
  BusId from_bus{};
  BusId to_bus{};
};

class IslandFinder {
 public:
  IslandFinder(const Grid& grid, GridTime now, const BusMonitor& buses,
               const LineIndexes& open_lines, const UnitState& units)
      : grid_(grid), has_machine_(grid.buses.size()) {
    for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
      const BusSupply supply = buses.get_supply(now, to_id<BusId>(bus));
      is_live_.push_back(supply == BusSupply::live);
      is_dead_.push_back(supply == BusSupply::dead);
    }
    for (std::uint32_t line = 0; line < grid.lines.size(); ++line) {
      const Line& ends = grid.lines[line];
      const bool is_open = std::ranges::binary_search(open_lines, line) || buses.is_split_at(ends);
      (is_open ? open_ : closed_).push_back({ends.from_bus, ends.to_bus});
    }
    for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
      if (units.is_online(unit) && grid.units[unit].is_synchronous()) {
        has_machine_[to_index(grid.units[unit].bus)] = true;
      }
    }
  }

  /// Returns islands with only their buses, `is_dead` and `is_isolated`.
  std::vector<GridIsland> list_islands() {
    const bool is_intact = open_.empty() && std::ranges::count(is_dead_, true) == 0;
    const Islands parts = is_intact ? Islands(grid_.buses.size()) : divide_grid();
    std::vector<GridIsland> islands(parts.get_count());
    for (std::size_t bus = 0; bus < grid_.buses.size(); ++bus) {
      GridIsland& island = islands[parts.get_island(to_id<BusId>(bus))];
      island.buses.push_back(to_id<BusId>(bus));
      island.is_dead = island.is_isolated = is_dead_[bus];
    }
    for (const Connection& line : closed_) {
      if (is_dead(line.from_bus) != is_dead(line.to_bus)) {
        islands[parts.get_island(line.from_bus)].is_isolated = false;
        islands[parts.get_island(line.to_bus)].is_isolated = false;
      }
    }
    return islands;
  }

 private:
  bool is_dead(BusId bus) const { return is_dead_[to_index(bus)]; }

  /// Returns, by part, whether any of its buses is set in `bus_flags`.
  static std::vector<bool> merge_flags(const Islands& parts, const std::vector<bool>& bus_flags) {
    std::vector<bool> flags(parts.get_count());
    for (std::size_t bus = 0; bus < bus_flags.size(); ++bus) {
      if (bus_flags[bus]) {
        flags[parts.get_island(to_id<BusId>(bus))] = true;
      }
    }
    return flags;
  }

  std::vector<Connection> select_live_lines(std::vector<Connection> lines) const {
    std::erase_if(lines, [this](const Connection& line) {
      return is_dead(line.from_bus) || is_dead(line.to_bus);
    });
    return lines;
  }

  /// Unheard buses are dead if they are connected to neither a live bus nor a machine.
  void infer_dead_buses() {
    const Islands parts(grid_.buses.size(), select_live_lines(closed_));
    const std::vector<bool> is_live = merge_flags(parts, is_live_);
    const std::vector<bool> has_machine = merge_flags(parts, has_machine_);
    const bool has_evidence =
        std::ranges::count(is_dead_, true) > 0 || std::ranges::count(has_machine_, true) > 0;
    for (std::size_t bus = 0; bus < is_dead_.size() && has_evidence; ++bus) {
      const std::size_t part = parts.get_island(to_id<BusId>(bus));
      is_dead_[bus] = is_dead_[bus] || !(is_live[part] || has_machine[part]);
    }
  }

  Islands divide_grid() {
    infer_dead_buses();
    std::vector<Connection> connections = select_live_lines(closed_);
    // A part with voltage and no machine is supplied over a line whose status is wrong.
    const Islands parts(grid_.buses.size(), connections);
    std::vector<bool> has_machine = merge_flags(parts, has_machine_);
    boost::disjoint_sets_with_storage<> sets(parts.get_count());
    for (const Connection& line : select_live_lines(open_)) {
      const std::size_t from = sets.find_set(parts.get_island(line.from_bus));
      const std::size_t to = sets.find_set(parts.get_island(line.to_bus));
      if (from != to && !(has_machine[from] && has_machine[to])) {
        has_machine[from] = has_machine[to] = has_machine[from] || has_machine[to];
        sets.link(from, to);
        connections.push_back(line);
      }
    }
    for (const Line& line : grid_.lines) {
      if (is_dead(line.from_bus) && is_dead(line.to_bus)) {
        connections.push_back({line.from_bus, line.to_bus});
      }
    }
    return {grid_.buses.size(), connections};
  }

  const Grid& grid_;
  std::vector<Connection> closed_;
  std::vector<Connection> open_;
  // By bus.
  std::vector<bool> is_live_;
  std::vector<bool> is_dead_;
  std::vector<bool> has_machine_;
};

void add_unit(const Grid& grid, UnitId id, double output_mw, GridIsland& island) {
  const Unit& unit = grid[id];
  island.units.push_back(id);
  island.online_capacity_mw += get_firm_capacity_mw(unit, output_mw);
  island.kinetic_energy_mw_s += unit.get_kinetic_energy_mw_s();
  island.generation_mw += output_mw;
  if (unit.primary_response_mw > 0 && output_mw < unit.max_mw) {
    island.governor_ramp_mw_per_s +=
        unit.max_mw / unit.droop_pu / (unit.servo_time_s + unit.turbine_time_s);
  }
}

}  // namespace

IslandMap find_islands(const Grid& grid, GridTime now, const BusMonitor& buses,
                       const LineIndexes& open_lines, const UnitState& units) {
  IslandMap map{.islands = IslandFinder(grid, now, buses, open_lines, units).list_islands(),
                .bus_islands = std::vector<std::size_t>(grid.buses.size()),
                .dead_times = std::vector<GridTime>(grid.buses.size()),
                .live_buses = std::vector<bool>(grid.buses.size())};
  std::ranges::stable_sort(map.islands, {}, [](const GridIsland& island) {
    return std::pair(island.is_dead, -std::ssize(island.buses));
  });
  for (std::size_t index = 0; index < map.islands.size(); ++index) {
    GridIsland& island = map.islands[index];
    buses.describe_frequency(now, island);
    for (const BusId bus : island.buses) {
      map.bus_islands[to_index(bus)] = index;
      map.dead_times[to_index(bus)] = island.is_dead ? now : buses.get_dead_time(bus);
      map.live_buses[to_index(bus)] = buses.get_supply(now, bus) == BusSupply::live;
    }
  }
  for (std::size_t unit = 0; unit < units.output_mw.size(); ++unit) {
    // Telemetry can show a unit online for one more scan after its bus has died.
    if (GridIsland& island = map.islands[map.get_index(grid.units[unit].bus)];
        units.is_online(unit) && !island.is_dead) {
      add_unit(grid, to_id<UnitId>(unit), units.output_mw[unit], island);
    }
  }
  return map;
}

}  // namespace zomara
