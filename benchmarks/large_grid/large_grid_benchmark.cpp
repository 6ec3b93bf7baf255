// What one concentrator's decision costs for each sample, from the merged reports to the summary.

#include <mutex>

#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "common/allocator/huge_pages.hpp"
#include "concentrator/decision/fleet_rig.hpp"
#include "support/lattice_grid.hpp"

namespace zomara {
namespace {

constexpr std::uint32_t feeders_per_substation = 10;

/// A tenth of the substations: those around the largest unit, or every tenth one.
std::vector<std::string> list_silent_substations(const Grid& grid, bool is_area) {
  std::vector<Bus> buses = grid.buses;
  const Bus& centre = grid[grid.units.front().bus];
  if (is_area) {
    std::ranges::stable_sort(buses, {}, [&](const Bus& bus) {
      return std::hypot(bus.x_km - centre.x_km, bus.y_km - centre.y_km);
    });
  }
  std::vector<std::string> names;
  for (std::size_t index = 0; index < buses.size() / 10; ++index) {
    if (const Bus& bus = buses[is_area ? index : 10 * index]; is_area || bus.name != centre.name) {
      names.push_back(bus.name);
    }
  }
  return names;
}

/// The largest unit trips as those substations fall silent.
void decide_trip(benchmark::State& state) {
  static std::once_flag heap_flag;
  std::call_once(heap_flag, [] {
    enable_huge_pages();
    if (std::jthread thread = reserve_heap(1 << 30); thread.joinable()) {
      thread.join();
    }
  });
  const auto grid =
      std::make_shared<Grid>(make_lattice_grid(state.range(0), 1, feeders_per_substation));
  const std::string scenario = fmt::format(
      "duration_s = 13.2\nsystem = {{standalone_loss_mw = {}}}\n"
      "event = [{{at_s = 3.1, type = 'crash', relays = 'substation:{}'}},"
      "{{at_s = 3.11, type = 'unit_trip', unit = 'G0'}}]",
      grid->buses.size() / 2, fmt::join(list_silent_substations(*grid, state.range(1) != 0), ","));
  for ([[maybe_unused]] const auto iteration : state) {
    FleetRig rig(parse_scenario(scenario, "benchmark.toml", grid));
    state.counters["is_passed"] = rig.run_scenario().is_passed() ? 1 : 0;
    std::vector<Duration> durations = rig.get_decision_durations();
    std::ranges::sort(durations);
    for (const auto& [name, percent] : {std::pair("p50_ms", 50), {"p99_ms", 99}, {"max_ms", 100}}) {
      state.counters[name] = 1e3 * to_seconds(durations[(durations.size() - 1) * percent / 100]);
    }
  }
  state.counters["substations"] = static_cast<double>(grid->buses.size());
}

BENCHMARK(decide_trip)
    ->ArgNames({"side", "area"})
    ->ArgsProduct({{10, 20, 32, 45}, {0, 1}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace zomara
