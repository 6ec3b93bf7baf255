#include "sim/sweep/splits_profile.hpp"

#include <algorithm>
#include <array>
#include <numeric>

#include "sim/plant/network_state.hpp"
#include "sim/sweep/network_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

constexpr int max_draw_count = 300;
/// A split that needs more lines than this is not a credible contingency.
constexpr std::size_t max_line_count = 3;

enum class SplitKind : std::uint8_t { minority_deficit, majority_deficit, balanced, dead_island };

struct Split {
  std::vector<std::size_t> lines;
  SplitKind kind = SplitKind::balanced;
  double deficit_mw = 0;  ///< Of the importing island, without line losses.
};

/// Opens lines in a random order until the grid splits, and keeps those between the two islands.
std::vector<std::size_t> draw_cut_lines(ScenarioDraft& draft) {
  const Grid& grid = draft.get_grid();
  std::vector<std::size_t> order(grid.lines.size());
  std::iota(order.begin(), order.end(), 0);
  draft.random.shuffle(order);
  std::vector<std::size_t> lines;
  for (const std::size_t line : order) {
    lines.push_back(line);
    if (const Islands islands = find_islands(grid, lines); islands.get_count() > 1) {
      std::erase_if(lines, [&](std::size_t index) {
        return islands.get_island(grid.lines[index].from_bus) ==
               islands.get_island(grid.lines[index].to_bus);
      });
      return lines;
    }
  }
  return {};
}

Split classify_split(const Scenario& scenario, const std::vector<std::size_t>& lines) {
  const Grid& grid = *scenario.grid;
  const Islands islands = find_islands(grid, lines);
  std::array<double, 2> peak_mw{};
  for (const Feeder& feeder : grid.feeders) {
    peak_mw.at(islands.get_island(feeder.bus)) += feeder.peak_mw;
  }
  double import_mw = get_generation_mw(scenario) * peak_mw[0] / (peak_mw[0] + peak_mw[1]);
  std::array<bool, 2> has_machine{};
  for (const UnitId unit : get_remaining_units(scenario)) {
    const std::size_t island = islands.get_island(grid[unit].bus);
    import_mw -= island == 0 ? scenario.plant.output_mw[to_index(unit)] : 0;
    has_machine.at(island) |= grid[unit].is_synchronous();
  }
  const std::size_t importing_island = import_mw > 0 ? 0 : 1;
  std::size_t importing_bus_count = 0;
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    importing_bus_count += islands.get_island(to_id<BusId>(bus)) == importing_island ? 1 : 0;
  }
  Split split{.lines = lines, .deficit_mw = std::abs(import_mw)};
  if (!has_machine[0] || !has_machine[1]) {
    split.kind = SplitKind::dead_island;
  } else if (split.deficit_mw >= scale_mw(grid, optional_loss_mw)) {
    split.kind = 2 * importing_bus_count < grid.buses.size() ? SplitKind::minority_deficit
                                                             : SplitKind::majority_deficit;
  }
  return split;
}

/// A grid with no split of `kind` gets another one.
Split draw_split(ScenarioDraft& draft, SplitKind kind) {
  Split split;
  for (int count = 0; count < max_draw_count; ++count) {
    split = classify_split(draft.scenario, draw_cut_lines(draft));
    if (split.kind == kind && split.lines.size() <= max_line_count &&
        split.deficit_mw <= get_largest_unit_mw(draft.get_grid())) {
      break;
    }
  }
  return split;
}

/// The last line opens alone or to clear a fault. The others open with it, or up to 1.5 s earlier.
template <SplitKind Kind>
void add_split(ScenarioDraft& draft, double start_s) {
  const Split split = draw_split(draft, Kind);
  double split_s = start_s;
  if (!split.lines.empty()) {
    if (draft.draw_bernoulli(0.4)) {
      split_s = add_faulted_line(draft, start_s, split.lines.front());
    } else {
      draft.add_event(EventType::line_trip, split_s).line = split.lines.front();
    }
    const double lead_s = draft.draw_choice({0.0, 0.0, draft.draw_value(0.1, 1.5)});
    for (const std::size_t line : std::span(split.lines).subspan(1)) {
      draft.add_event(EventType::line_trip, split_s - lead_s).line = line;
    }
  }
  draft.end_after_loss(split_s);
  if (draft.draw_bernoulli(0.15)) {
    const double loss_s = split_s + draft.draw_value(0.2, 5);
    const std::vector<UnitId> units = get_remaining_units(draft.scenario);
    if (units.size() > 1) {
      draft.add_event(EventType::unit_trip, loss_s).unit =
          units[draft.random.draw_index(units.size())];
      draft.end_after_loss(loss_s);
    }
  }
  add_wide_area_conditions(draft, start_s, split.deficit_mw);
  add_meter_fault(draft, start_s);
}

}  // namespace

void draw_splits(ScenarioDraft& draft) {
  using enum SplitKind;
  draw_dispatch(draft, 0);
  draw_plant_settings(draft);
  const ScenarioFamily minority{"minority", add_split<minority_deficit>};
  const ScenarioFamily majority{"majority", add_split<majority_deficit>};
  draw_family(draft, {minority,
                      minority,
                      majority,
                      majority,
                      {"balanced", add_split<balanced>},
                      {"dead_island", add_split<dead_island>}});
}

}  // namespace zomara
