// The time for which one read occupies the coordinator's thread, with a fifth of the fleet open.

#include <benchmark/benchmark.h>

#include "coordinator/api/api_cluster.hpp"

namespace zomara {
namespace {

void measure_read(benchmark::State& state, const std::string& path) {
  ApiCluster cluster(load_grid({}, state.range(0)));
  for (std::uint32_t feeder = 0; feeder < cluster.grid.feeders.size(); feeder += 5) {
    cluster.open_breaker(FeederId{feeder});
  }
  for ([[maybe_unused]] const auto iteration : state) {
    state.PauseTiming();
    cluster.advance_time(200ms);  // Stays below the rate limit.
    state.ResumeTiming();
    const HttpResponse response = cluster.send_request(ApiCluster::make_read(path));
    if (response.status != 200) {
      state.SkipWithError(response.body.c_str());
      break;
    }
    state.counters["response_bytes"] = static_cast<double>(response.body.size());
  }
}

}  // namespace
}  // namespace zomara

int main(int argc, char** argv) {
  for (const char* path :
       {"/view", "/status", "/buses", "/frequency", "/coverage", "/alarms", "/table",
        "/table?search=s17", "/restore", "/log", "/log.csv", "/tables/1/ranking"}) {
    benchmark::RegisterBenchmark(path, zomara::measure_read, path)
        ->Arg(460)
        ->Arg(10'000)
        ->Arg(50'000)
        ->Iterations(20)
        ->Unit(benchmark::kMillisecond);
  }
  benchmark::Initialize(&argc, argv);
  benchmark::RunSpecifiedBenchmarks();
}
