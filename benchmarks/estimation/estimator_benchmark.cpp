#include <malloc.h>

#include <benchmark/benchmark.h>

#include "relay/estimation/estimator_fixture.hpp"

namespace zomara {
namespace {

constexpr int quiet_sample_count = 200;
constexpr int incident_sample_count = 500;

/// The samples of each estimator of the fixture, while the largest unit trips and its output is
/// shed.
std::vector<std::vector<Sample>> record_traces(EstimatorFixture& fixture) {
  fixture.schedule_event(EstimatorFixture::loss_time_s, UnitTrip{UnitId{0}});
  std::vector<std::vector<Sample>> traces(fixture.estimators.size());
  for (int sample = 1 - quiet_sample_count; sample <= incident_sample_count; ++sample) {
    fixture.plant.advance_sample();
    fixture.extend_cut(sample >= 3 ? 165 : 0);
    for (std::size_t index = 0; index < traces.size(); ++index) {
      traces[index].push_back(fixture.plant.get_samples()[index * EstimatorFixture::feeder_stride]);
    }
  }
  return traces;
}

void process_samples(DeficitEstimator& estimator, std::span<const Sample> samples) {
  for (const Sample& sample : samples) {
    estimator.handle_sample(sample);
    if (estimator.get_incident() != nullptr) {
      benchmark::DoNotOptimize(estimator.get_estimate()->total_mw.get_quantile_mw(1e-4));
    }
  }
}

/// The mean time of one sample, with one quantile, from sample `first` to `last` after the loss.
void measure_samples(benchmark::State& state) {
  // The relay daemon keeps its heap mapped too, so page faults are not on the trip path.
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  EstimatorFixture fixture;
  const auto traces = record_traces(fixture);
  const std::size_t start_index = quiet_sample_count + state.range(0) - 1;
  const std::size_t sample_count = state.range(1) - state.range(0) + 1;
  while (state.KeepRunning()) {
    std::ranges::generate(fixture.estimators, [] { return DeficitEstimator(SystemOptions()); });
    fixture.publish_table();
    Duration elapsed{};
    for (std::size_t index = 0; index < traces.size(); ++index) {
      const std::span trace(traces[index]);
      process_samples(fixture.estimators[index], trace.first(start_index));
      const auto start_time = std::chrono::steady_clock::now();
      process_samples(fixture.estimators[index], trace.subspan(start_index, sample_count));
      elapsed += std::chrono::steady_clock::now() - start_time;
    }
    state.SetIterationTime(to_seconds(elapsed) / static_cast<double>(sample_count * traces.size()));
  }
}

BENCHMARK(measure_samples)
    ->ArgNames({"first", "last"})
    ->Args({-100, 0})
    ->Args({1, 1})
    ->Args({2, 2})
    ->Args({3, 3})
    ->Args({4, 5})
    ->Args({6, 7})
    ->Args({8, 50})
    ->Args({51, incident_sample_count})
    ->UseManualTime()
    ->Iterations(100)
    ->Unit(benchmark::kMicrosecond);

void measure_model_building(benchmark::State& state) {
  const EstimatorFixture fixture;
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(
        build_response_models(fixture.grid, fixture.header.online_units(), {}));
  }
}

BENCHMARK(measure_model_building)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace zomara
