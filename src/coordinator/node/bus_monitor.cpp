#include "coordinator/node/bus_monitor.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/core/median.hpp"
#include "common/core/steady_monitor.hpp"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {
namespace {

constexpr char unknown_island = '\xff';

/// As in `SwitchingContext::rocof_hz_per_s`.
constexpr Duration rocof_window = 500ms;

bool is_valid_status(const wire::BusStatus& status, GridTime now) {
  const auto is_valid_time = [now](std::int64_t ns) {
    return ns == 0 || is_valid_timestamp(ns, now);
  };
  return std::isfinite(status.frequency_hz()) &&
         std::ranges::all_of(std::array{status.voltage_ns(), status.dead_ns(),
                                        status.excursion_ns(), status.steady_since_ns()},
                             is_valid_time);
}

}  // namespace

bool BusMonitor::add_summary(GridTime now, std::uint32_t concentrator,
                             const wire::BusSummary& summary) {
  if (!is_valid_timestamp(summary.sent_ns(), now) ||
      !std::ranges::all_of(summary.buses(),
                           [now](const auto& status) { return is_valid_status(status, now); })) {
    return false;
  }
  const GridTime sent_time = to_grid_time(summary.sent_ns());
  newest_time_ = std::max(newest_time_, sent_time);
  if (Division& division = divisions_.at(concentrator); !summary.bus_islands().empty() &&
                                                        sent_time >= division.sent_time &&
                                                        summary.first_bus() < buses_.size()) {
    // A part that is lost keeps its previous indexes, unless those are of an earlier split.
    if (sent_time - std::exchange(division.sent_time, sent_time) > reading_timeout ||
        division.bus_islands.empty()) {
      division.bus_islands.assign(buses_.size(), unknown_island);
    }
    summary.bus_islands().copy(&division.bus_islands[summary.first_bus()],
                               buses_.size() - summary.first_bus());
  }
  for (const wire::BusStatus& status : summary.buses()) {
    if (status.bus() >= buses_.size()) {
      continue;  // The sender has a later revision of the grid.
    }
    BusState& bus = buses_[status.bus()];
    bus.voltage_time = std::max(bus.voltage_time, to_grid_time(status.voltage_ns()));
    bus.dead_time = std::max(bus.dead_time, to_grid_time(status.dead_ns()));
    bus.last_excursion = std::max(bus.last_excursion, to_grid_time(status.excursion_ns()));
    if (status.steady_since_ns() != 0) {
      add_reading({sent_time, to_grid_time(status.steady_since_ns()), status.frequency_hz(),
                   status.is_unconfirmed()},
                  bus.readings[concentrator]);
    }
  }
  return true;
}

void BusMonitor::add_reading(FrequencyReading reading, std::vector<FrequencyReading>& readings) {
  if (!readings.empty() && reading.sent_time <= readings.back().sent_time) {
    return;
  }
  while (readings.size() > 1 && reading.sent_time - readings[1].sent_time >= rocof_window) {
    readings.erase(readings.begin());
  }
  if (!readings.empty()) {
    reading.rocof_hz_per_s = (reading.frequency_hz - readings.front().frequency_hz) /
                             to_seconds(reading.sent_time - readings.front().sent_time);
  }
  readings.push_back(reading);
}

BusSupply BusMonitor::get_supply(GridTime now, BusId bus) const {
  const BusState& state = buses_[to_index(bus)];
  if (now - std::max(state.voltage_time, state.dead_time) > reading_timeout) {
    return BusSupply::unknown;
  }
  return state.dead_time > state.voltage_time ? BusSupply::dead : BusSupply::live;
}

bool BusMonitor::is_split_at(const Line& line) const {
  const std::size_t from = to_index(line.from_bus);
  const std::size_t to = to_index(line.to_bus);
  return std::ranges::any_of(divisions_, [&](const Division& division) {
    const std::string& indexes = division.bus_islands;
    return newest_time_ - division.sent_time <= reading_timeout &&
           std::max(from, to) < indexes.size() && indexes[from] != indexes[to] &&
           indexes[from] != unknown_island && indexes[to] != unknown_island;
  });
}

std::vector<BusMonitor::FrequencyReading> BusMonitor::list_readings(GridTime now,
                                                                    const std::vector<BusId>& buses,
                                                                    bool is_unconfirmed) const {
  std::vector<FrequencyReading> readings;
  for (const BusId bus : buses) {
    // Two concentrators serve each substation, so a gap in the samples of one hides nothing.
    FrequencyReading newest;
    GridTime steady_since = GridTime::max();
    for (const auto& [concentrator, history] : buses_[to_index(bus)].readings) {
      const FrequencyReading& reading = history.back();
      if (now - reading.sent_time <= SteadyMonitor::max_sample_gap &&
          reading.is_unconfirmed == is_unconfirmed) {
        steady_since = std::min(steady_since, reading.steady_since);
        newest = reading.sent_time > newest.sent_time ? reading : newest;
      }
    }
    if (steady_since != GridTime::max()) {
      readings.emplace_back(newest).steady_since = steady_since;
    }
  }
  return readings;
}

void BusMonitor::describe_frequency(GridTime now, GridIsland& island) const {
  for (const BusId bus : island.buses) {
    island.last_excursion = std::max(island.last_excursion, buses_[to_index(bus)].last_excursion);
  }
  std::vector<FrequencyReading> readings =
      list_readings(now, island.buses, /*is_unconfirmed=*/false);
  if (readings.empty()) {
    readings = list_readings(now, island.buses, /*is_unconfirmed=*/true);
  }
  if (readings.empty() || island.is_dead) {
    return;
  }
  std::vector<GridTime> steady_times;
  for (const FrequencyReading& reading : readings) {
    steady_times.push_back(reading.steady_since);
    island.frequency_hz += reading.frequency_hz / static_cast<double>(readings.size());
    island.rocof_hz_per_s += reading.rocof_hz_per_s / static_cast<double>(readings.size());
    // A relay does not tell an excursion from its own start.
    island.last_excursion =
        std::max(island.last_excursion, reading.is_unconfirmed ? reading.steady_since : GridTime());
  }
  // A bus that was unheard for a while has had the frequency of the others.
  island.steady_since = std::max(select_median<GridTime>(steady_times), island.last_excursion);
}

}  // namespace zomara
