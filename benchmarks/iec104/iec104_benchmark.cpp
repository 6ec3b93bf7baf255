// The IEC 104 server without sockets. The times of the station include the master's decoding.

#include <benchmark/benchmark.h>

#include "coordinator/iec104/station_cluster.hpp"

namespace zomara::iec104 {
namespace {

/// The only work on the coordinator's thread.
void measure_snapshot(benchmark::State& state) {
  StationCluster cluster(load_grid({}, state.range(0)));
  for ([[maybe_unused]] const auto iteration : state) {
    state.PauseTiming();
    cluster.advance_time(snapshot_period);
    state.ResumeTiming();
    benchmark::DoNotOptimize(cluster.take_snapshot(0));
  }
}

void measure_interrogation(benchmark::State& state) {
  StationCluster cluster(load_grid({}, state.range(0)));
  TestConnection& master = cluster.open_connection(0);
  for ([[maybe_unused]] const auto iteration : state) {
    master.objects.clear();
    const std::uint64_t previous_count = master.received_count;
    cluster.send_asdu(master, make_interrogation());
    state.counters["frames"] = static_cast<double>(master.received_count - previous_count);
  }
}

/// Every feeder opens at once.
void measure_event_burst(benchmark::State& state) {
  for ([[maybe_unused]] const auto iteration : state) {
    StationCluster cluster(load_grid({}, state.range(0)));
    const TestConnection& master = cluster.open_connection(0);
    for (std::size_t feeder = 0; feeder < cluster.grid.feeders.size(); ++feeder) {
      cluster.open_breaker(to_id<FeederId>(feeder));
    }
    cluster.advance_time(1s);
    const std::uint64_t previous_count = master.received_count;
    const MonotonicTime start_time = MonotonicTime::clock::now();
    cluster.apply_snapshot(0, cluster.take_snapshot(0));
    state.SetIterationTime(to_seconds(MonotonicTime::clock::now() - start_time));
    state.counters["events"] = static_cast<double>(master.list_objects(31).size());
    state.counters["frames"] = static_cast<double>(master.received_count - previous_count);
  }
}

void set_fleet_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(460)->Arg(4'600)->Arg(46'000)->Iterations(10)->Unit(benchmark::kMillisecond);
}

BENCHMARK(measure_snapshot)->Apply(set_fleet_sizes);
BENCHMARK(measure_interrogation)->Apply(set_fleet_sizes);
BENCHMARK(measure_event_burst)->Apply(set_fleet_sizes)->UseManualTime();

}  // namespace
}  // namespace zomara::iec104
