// The time for which an outage report occupies the coordinator's thread, with a year of outages.

#include <random>

#include <benchmark/benchmark.h>

#include "coordinator/api/api_cluster.hpp"

namespace zomara {
namespace {

constexpr std::int64_t outages_per_archive = 200'000;

/// Feeders with low indexes have most outages, as cheap ones do.
void add_outages(std::int64_t count, ApiCluster& cluster) {
  std::mt19937 random(1);
  for (std::int64_t index = 0; index < count; ++index) {
    if (index > 0 && index % outages_per_archive == 0) {
      cluster.advance_time(62s);
      const double before_s = to_seconds((cluster.now.grid - 61s).time_since_epoch());
      while (cluster.send_command("/trim", {{"before_s", before_s}})["accepted"] == true) {
      }
    }
    const auto feeder = to_id<FeederId>(random() % (1 + random() % cluster.grid.feeders.size()));
    const GridTime start = cluster.now.grid - 366 * 24h + 365 * 24 * 3600ms * index / count * 1000;
    cluster.open_breaker(feeder, static_cast<wire::OpeningCause>(2 + random() % 3))
        .set_opened_ns(to_nanoseconds(start));
    cluster.close_breaker(feeder).mutable_closing()->set_closed_ns(
        to_nanoseconds(start + static_cast<int>(random() % 120) * 1min));
    if (index % 200 == 199) {
      cluster.advance_time(100ms);
    }
  }
  cluster.advance_time(1s);
}

ApiCluster& get_cluster(std::int64_t outage_count) {
  static std::map<std::int64_t, ApiCluster> clusters;
  const auto [entry, is_new] = clusters.try_emplace(outage_count);
  if (is_new) {
    add_outages(outage_count, entry->second);
  }
  return entry->second;
}

void measure_report(benchmark::State& state, const std::string& path) {
  ApiCluster& cluster = get_cluster(state.range(0));
  for ([[maybe_unused]] const auto iteration : state) {
    state.PauseTiming();
    cluster.advance_time(1s);  // Stays below the rate limit.
    state.ResumeTiming();
    const HttpResponse response = cluster.send_request(ApiCluster::make_read(path));
    if (response.status != 200) {
      state.SkipWithError(response.body.c_str());
      break;
    }
  }
  state.counters["outage_count"] = cluster.read_json("/outages")["total"]["outage_count"];
}

BENCHMARK_CAPTURE(measure_report, total, "/outages")->Arg(200'000)->Arg(600'000)->Iterations(10);
BENCHMARK_CAPTURE(measure_report, days, "/outages?period=day&time_zone=Europe/Lisbon")
    ->Arg(200'000)
    ->Arg(600'000)
    ->Iterations(10);
BENCHMARK_CAPTURE(measure_report, csv, "/outages.csv?period=day")
    ->Arg(200'000)
    ->Arg(600'000)
    ->Iterations(10);

}  // namespace
}  // namespace zomara
