#include "concentrator/islands/bus_grouping.hpp"

#include <boost/pending/disjoint_sets.hpp>

#include "concentrator/islands/island_balance.hpp"

namespace zomara {
namespace {

std::vector<bool> list_machine_buses(const BalanceContext& context) {
  const Grid& grid = context.grid;
  std::vector<bool> has_machine(grid.buses.size());
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (grid.units[unit].is_synchronous() &&
        context.units.is_online(unit, context.history.back().index)) {
      has_machine[to_index(grid.units[unit].bus)] = true;
    }
  }
  return has_machine;
}

Sides list_sides(const BalanceContext& context, boost::disjoint_sets_with_storage<>& groups) {
  const std::vector<bool> has_machine = list_machine_buses(context);
  const auto first_machine =
      static_cast<std::size_t>(std::ranges::find(has_machine, true) - has_machine.begin());
  Sides sides;
  for (std::size_t bus = 0; first_machine < has_machine.size() && bus < has_machine.size(); ++bus) {
    sides.push_back(groups.find_set(bus) == groups.find_set(first_machine) ? 0 : 1);
  }
  return std::ranges::count(sides, 1) > 0 ? sides : Sides();
}

}  // namespace

std::array<bool, 2> find_machines(const BalanceContext& context, const Sides& sides) {
  const std::vector<bool> has_machine = list_machine_buses(context);
  std::array<bool, 2> result{};
  for (std::size_t bus = 0; bus < sides.size(); ++bus) {
    result.at(sides[bus]) |= has_machine[bus];
  }
  return result;
}

Sides group_by_connection(const BalanceContext& context,
                          std::span<const Line* const> closed_lines) {
  boost::disjoint_sets_with_storage<> groups(context.grid.buses.size());
  for (const Line* line : closed_lines) {
    groups.union_set<std::size_t>(to_index(line->from_bus), to_index(line->to_bus));
  }
  return list_sides(context, groups);
}

Sides group_by_machines(const BalanceContext& context, std::span<const Line* const> lines) {
  const Grid& grid = context.grid;
  std::vector<bool> has_machine = list_machine_buses(context);
  auto group_count = std::ranges::count(has_machine, true);
  if (group_count < 2) {
    return {};
  }
  boost::disjoint_sets_with_storage<> groups(grid.buses.size());
  for (const Line* line : lines) {
    const std::size_t from = groups.find_set<std::size_t>(to_index(line->from_bus));
    const std::size_t to = groups.find_set<std::size_t>(to_index(line->to_bus));
    const bool joins_machines = has_machine[from] && has_machine[to];
    if (from != to && (!joins_machines || group_count > 2)) {
      group_count -= joins_machines ? 1 : 0;
      has_machine[from] = has_machine[to] = has_machine[from] || has_machine[to];
      groups.link(from, to);
    }
  }
  return list_sides(context, groups);
}

void assign_unmeasured_buses(const BalanceContext& context, const BalanceSample& reference,
                             const std::vector<bool>& is_measured, Sides& sides) {
  const auto is_movable = [&](const Line& line) {
    const std::size_t from = to_index(line.from_bus);
    const std::size_t to = to_index(line.to_bus);
    return sides[from] != sides[to] && !(is_measured[from] && is_measured[to]);
  };
  if (std::ranges::none_of(context.grid.lines, is_movable)) {
    return;
  }
  const BalanceSample& sample = context.history.back();
  const Eigen::VectorXd injections_mw = sum_injections_mva(context, sample).real();
  // Both sides balance once they are right. A faulty meter upsets one of them.
  const std::array exports = IslandBalance(context, sides, reference).measure_exports(sample);
  double import_mw = std::abs(exports[0].mean_mw) < std::abs(exports[1].mean_mw)
                         ? -exports[0].mean_mw
                         : exports[1].mean_mw;
  while (true) {
    std::optional<std::size_t> best_bus;
    double best_import_mw = import_mw;
    for (const Line& line : context.grid.lines) {
      for (const std::size_t bus : {to_index(line.from_bus), to_index(line.to_bus)}) {
        const double moved_import_mw =
            import_mw + (sides[bus] == 0 ? 1 : -1) * injections_mw[static_cast<Eigen::Index>(bus)];
        if (!is_measured[bus] && sides[to_index(line.from_bus)] != sides[to_index(line.to_bus)] &&
            std::abs(moved_import_mw) < std::abs(best_import_mw) - 1e-3) {
          best_bus = bus;
          best_import_mw = moved_import_mw;
        }
      }
    }
    if (!best_bus) {
      return;
    }
    sides[*best_bus] ^= 1U;
    import_mw = best_import_mw;
  }
}

}  // namespace zomara
