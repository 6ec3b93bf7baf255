#include "sim/verdict/island_history.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace zomara {

bool contains_bus(const IslandRow* island, BusId bus) {
  return island == nullptr || std::ranges::find(island->buses, bus) != island->buses.end();
}

IslandHistory::IslandHistory(const RunRecord& record) : record_(record) {
  for (const IslandRow& island : record.islands) {
    for (const BusId bus : island.buses) {
      bus_islands_[bus].push_back(&island);
    }
  }
  for (const auto& [bus, islands] : bus_islands_) {
    const auto [entry, is_new] = frequency_.try_emplace(islands, record.frequency);
    if (!is_new) {
      continue;
    }
    std::vector<FrequencyRow>& rows = entry->second;
    for (const auto& [index, frequency] : record.island_frequency) {
      const IslandRow* island = find_earlier_island(bus, frequency.time_s);
      const auto row = std::ranges::lower_bound(rows, frequency.time_s, {}, &FrequencyRow::time_s);
      if (island != nullptr && island->island == index && row != rows.end()) {
        *row = frequency;
      }
    }
  }
}

const IslandRow* IslandHistory::find_island(BusId bus, double time_s) const {
  const auto entry = bus_islands_.find(bus);
  if (entry == bus_islands_.end()) {
    return nullptr;
  }
  const auto next = std::ranges::upper_bound(entry->second, time_s, {}, &IslandRow::time_s);
  return next == entry->second.begin() ? nullptr : *std::prev(next);
}

const IslandRow* IslandHistory::find_earlier_island(BusId bus, double time_s) const {
  return find_island(bus, std::nextafter(time_s, std::numeric_limits<double>::lowest()));
}

bool IslandHistory::is_energized(BusId bus, double time_s) const {
  const IslandRow* island = find_island(bus, time_s);
  return island == nullptr || island->is_energized;
}

bool IslandHistory::is_connected(std::optional<BusId> bus, BusId other_bus, double time_s) const {
  return !bus || find_island(*bus, time_s) == find_island(other_bus, time_s);
}

std::span<const FrequencyRow> IslandHistory::get_frequency(std::optional<BusId> bus) const {
  const auto entry = bus ? bus_islands_.find(*bus) : bus_islands_.end();
  return entry == bus_islands_.end() ? record_.frequency : frequency_.at(entry->second);
}

}  // namespace zomara
