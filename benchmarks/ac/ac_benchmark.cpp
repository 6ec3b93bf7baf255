#include <benchmark/benchmark.h>

#include "common/input/grid_files.hpp"
#include "model/ac/system.hpp"
#include "sim/plant/plant.hpp"

namespace zomara {
namespace {

/// `copy_count` copies of the built-in grid at peak, each tied to the previous one by four lines.
template <typename Real>
BasicAcSystem<Real> make_tiled_system(std::size_t copy_count) {
  const Grid grid = load_grid();
  const AcParameters tile = make_typical_ac_parameters(grid, 50);
  const AcOperatingPoint tile_point = make_operating_point(grid, grid.dispatches.front());
  AcParameters parameters;
  AcOperatingPoint point;
  for (std::size_t copy = 0; copy < copy_count; ++copy) {
    const std::size_t offset = parameters.loads.size();
    const auto shift_bus = [&](BusId& bus) { bus = to_id<BusId>(to_index(bus) + offset); };
    for (const Unit& unit : tile.units) {
      shift_bus(parameters.units.emplace_back(unit).bus);
    }
    for (const LineParameters& line : tile.lines) {
      shift_bus(parameters.lines.emplace_back(line).from_bus);
      shift_bus(parameters.lines.back().to_bus);
    }
    for (std::size_t bus = offset; copy > 0 && bus < offset + tile.loads.size(); bus += 10) {
      parameters.lines.push_back(
          {to_id<BusId>(bus - tile.loads.size()), to_id<BusId>(bus), 0.01, 0.1});
    }
    std::ranges::copy(tile.loads, std::back_inserter(parameters.loads));
    std::ranges::copy(tile_point.load_mw, std::back_inserter(point.load_mw));
    std::ranges::copy(tile_point.output_mw, std::back_inserter(point.output_mw));
  }
  return {parameters, point};
}

template <typename Real>
void simulate_half_second_after_trip(benchmark::State& state) {
  if (simd::lane_count < Real >> simd::get_native_lane_count()) {
    state.SkipWithError("this processor has no vectors of that width");
    return;
  }
  const BasicAcSystem<Real> initial = make_tiled_system<Real>(state.range(0));
  for ([[maybe_unused]] const auto iteration : state) {
    BasicAcSystem<Real> system = initial;
    system.trip_unit(UnitId{0});
    for (int step = 0; step < 50; ++step) {
      system.advance_time(0.01);
    }
    benchmark::DoNotOptimize(system);
  }
  state.SetItemsProcessed(state.iterations() * simd::lane_count<Real>);
}
BENCHMARK(simulate_half_second_after_trip<double>)->Arg(1)->Arg(10)->Arg(36);
BENCHMARK(simulate_half_second_after_trip<simd::Float4>)->Arg(1)->Arg(10);
BENCHMARK(simulate_half_second_after_trip<simd::Float8>)->Arg(1)->Arg(10);
BENCHMARK(simulate_half_second_after_trip<simd::Float16>)->Arg(1)->Arg(10);

void advance_plant_sample(benchmark::State& state) {
  const Grid grid = load_grid({}, state.range(0));
  Plant plant(grid, {.output_mw = grid.dispatches.front().output_mw}, GridTime());
  for ([[maybe_unused]] const auto iteration : state) {
    plant.advance_sample();
  }
}
BENCHMARK(advance_plant_sample)->Arg(460)->Arg(10'000)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace zomara
