#pragma once

#include <fmt/core.h>

#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"

namespace zomara {

/// A square of `side_count` by `side_count` substations, with feeders of uneven load.
/// Every fifth has a unit, and the first unit gives a tenth of the load. Only every
/// `feeder_stride`-th bus has feeders.
inline Grid make_lattice_grid(std::uint32_t side_count, std::uint32_t feeder_stride = 1,
                              std::uint32_t breaker_count = 2) {
  const Grid example = load_grid();
  Random random(side_count);
  Grid grid{.dispatches = {{.name = "peak"}}};
  const std::uint32_t bus_count = side_count * side_count;
  double load_mw = 0;
  for (std::uint32_t bus = 0; bus < bus_count; ++bus) {
    const std::string name = fmt::format("S{}", bus);
    grid.buses.push_back(
        {name, 5.0 * (bus % side_count), 5.0 * static_cast<int>(bus / side_count)});
    const auto substation = to_id<SubstationId>(grid.substations.size());
    const bool has_feeders = bus % feeder_stride == 0;
    if (has_feeders) {
      grid.substations.push_back({name, BusId{bus}});
    }
    for (std::uint32_t breaker = 0; has_feeders && breaker < breaker_count; ++breaker) {
      const std::string feeder = fmt::format("F{}", grid.feeders.size());
      grid.substations.back().feeders.push_back(to_id<FeederId>(grid.feeders.size()));
      grid.feeders.push_back({feeder, feeder, substation, breaker, BusId{bus},
                              random.draw_uniform(0.5, 4) * 2 / breaker_count, 100, "residential",
                              static_cast<double>(random.draw_index(4))});
      load_mw += grid.feeders.back().peak_mw;
    }
    for (const std::uint32_t stride : {1U, side_count}) {
      if (stride == 1 ? bus % side_count > 0 : bus >= side_count) {
        grid.lines.push_back({fmt::format("L{}", grid.lines.size()), BusId{bus - stride},
                              BusId{bus}, random.draw_uniform(0.02, 0.08)});
      }
    }
  }
  const std::uint32_t unit_count = bus_count / 5;
  for (std::uint32_t index = 0; index < unit_count; ++index) {
    Unit& unit = grid.units.emplace_back(example.units[index % example.units.size()]);
    const double output_mw = load_mw * (index == 0 ? 0.1 : 0.9 / (unit_count - 1));
    const double scale = output_mw / 0.8 / unit.max_mw;
    unit.name = fmt::format("G{}", index);
    unit.bus =
        to_id<BusId>(index == 0 ? (bus_count + side_count) / 2 : random.draw_index(bus_count));
    unit.max_mw *= scale;
    unit.rating_mva *= scale;
    unit.primary_response_mw *= scale;
    grid.dispatches[0].output_mw.push_back(output_mw);
  }
  return grid;
}

}  // namespace zomara
