// Measures the accuracy of the inertia estimate after one trip, for docs/inertia.md.

#include <benchmark/benchmark.h>

#include "common/input/grid_files.hpp"
#include "coordinator/inertia/trip_trial.hpp"
#include "support/inverter_grid.hpp"

namespace zomara {
namespace {

/// Each iteration trips a unit with an output in [`min_mw`, `max_mw`). The counters are sums.
void measure_accuracy(benchmark::State& state, bool has_inverters, double min_mw, double max_mw) {
  const Grid grid = has_inverters ? make_inverter_grid() : load_grid();
  for (std::uint64_t seed = 90'000'001; state.KeepRunning(); ++seed) {
    const TrialResult result = measure_error(grid, seed, min_mw, max_mw);
    if (result.is_measured) {
      state.counters["measured"] += 1;
      state.counters["within_5_percent"] += result.relative_error < 0.05 ? 1 : 0;
      state.counters["within_2_sigma"] += result.relative_error < 2 * result.relative_sigma ? 1 : 0;
      state.counters["missed_ranges"] += result.missed_range_count;
      state.counters["sigma_sum"] += result.relative_sigma;
    }
  }
}

constexpr int trial_count = 500;

BENCHMARK_CAPTURE(measure_accuracy, large, false, 100, 200)->Iterations(trial_count);
BENCHMARK_CAPTURE(measure_accuracy, large_with_inverters, true, 100, 200)->Iterations(trial_count);
BENCHMARK_CAPTURE(measure_accuracy, medium, false, 60, 100)->Iterations(trial_count);
BENCHMARK_CAPTURE(measure_accuracy, small, false, 20, 60)->Iterations(trial_count);

}  // namespace
}  // namespace zomara
