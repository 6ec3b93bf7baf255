#pragma once

#include <filesystem>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/process_bus.hpp"

namespace zomara {

/// What real equipment would keep while the stand-in is stopped.
struct SavedPlantState {
  GridTime time;                       ///< No sample has been published after this time.
  std::vector<BreakerState> breakers;  ///< By feeder.
};

/// A missing file gives closed, unused breakers. Feeders are matched by name.
SavedPlantState load_plant_state(const std::filesystem::path& path, const Grid& grid);

void save_plant_state(const SavedPlantState& state, const std::filesystem::path& path,
                      const Grid& grid);

}  // namespace zomara
