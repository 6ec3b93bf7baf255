#include "common/core/meter_link.hpp"

namespace zomara {

std::vector<FeederId> list_link_relays(const Grid& grid, UnitId unit) {
  std::vector<FeederId> relays;
  for (const Substation& substation : grid.substations) {
    if (relays.empty() && substation.bus == grid[unit].bus) {
      relays = substation.feeders;
      std::erase_if(relays, [&](FeederId feeder) { return grid[feeder].is_retired; });
    }
  }
  return relays;
}

}  // namespace zomara
