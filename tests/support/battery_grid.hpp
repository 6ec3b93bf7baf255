#pragma once

#include "common/input/grid_files.hpp"

namespace zomara {

/// The built-in grid, with the 25 MW batteries B01 and B02 armed for relief.
inline Grid load_battery_grid() {
  return load_grid(std::filesystem::path(ZOMARA_SOURCE_DIRECTORY) / "examples/batteries");
}

}  // namespace zomara
