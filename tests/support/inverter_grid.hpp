#pragma once

#include "common/input/grid_files.hpp"

namespace zomara {

/// The built-in grid with about half of its output from inverters: G02 to G06 are solar or wind,
/// and G08 is a battery.
inline Grid make_inverter_grid() {
  Grid grid = load_grid();
  for (const std::size_t index : {1, 2, 3, 4, 5, 7}) {
    Unit& unit = grid.units[index];
    unit.kind = index == 7 ? UnitKind::battery : UnitKind::inverter;
    unit.primary_response_mw = index == 7 ? unit.max_mw : 0;
    unit.inertia_h_s = unit.damping_pu = 0;
    unit.servo_time_s = unit.turbine_time_s = 0.1;
  }
  return grid;
}

}  // namespace zomara
