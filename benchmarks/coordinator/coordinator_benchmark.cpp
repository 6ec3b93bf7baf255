#include <malloc.h>

#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include "common/input/grid_files.hpp"
#include "coordinator/node/capacity.hpp"
#include "coordinator/node/table_slices.hpp"
#include "coordinator/node/test_cluster.hpp"
#include "coordinator/tables/row_planner.hpp"
#include "support/mock_models.hpp"

namespace zomara {
namespace {

double measure_heap_mb() {
  const struct mallinfo2 heap = mallinfo2();
  return (heap.uordblks + heap.hblkhd) / 1e6;
}

void plan_table(benchmark::State& state) {
  TestCluster cluster(load_grid({}, state.range(0)));
  cluster.run_until_table();
  const Coordinator& leader = cluster.get_leader();
  RowPlanner planner(cluster.grid, cluster.options);
  const UnitState units = read_unit_state(leader.get_state().tables.rows.back());
  for ([[maybe_unused]] const auto iteration : state) {
    const auto table =
        planner.plan_rows(leader.get_fleet(), leader.get_state(), {units, true}, cluster.now.grid);
    state.counters["stored_bytes"] = table.SerializeAsString().size();
  }
}

void sign_table(benchmark::State& state) {
  TestCluster cluster(load_grid({}, state.range(0)));
  cluster.run_until_table();
  const Coordinator& leader = cluster.get_leader();
  CoordinatorConfig config = leader.get_config();
  config.sign = [keys = derive_key_pair({})](SignatureKind kind, std::string_view payload) {
    return sign_payload(kind, payload, keys);
  };
  const auto models = make_mock_models(cluster.grid, {});
  Outbox outbox;
  for ([[maybe_unused]] const auto iteration : state) {
    outbox.clear();
    send_table(config, leader.get_state(), leader.get_fleet().get_feeders(), models.get(), outbox);
  }
  for (const auto& [destination, message, fragment] : outbox) {
    state.counters["slice_bytes"] += destination.index == 0 ? message->ByteSizeLong() : 0;
  }
}

/// Runs every table of one coordinator for a number of hours, with an incident every six hours that
/// opens a fifth of the fleet, and prints the sizes after each incident's period.
void measure_growth(benchmark::State& state) {
  TestCluster cluster(load_grid({}, state.range(0)));
  cluster.nodes.resize(1);
  for ([[maybe_unused]] const auto iteration : state) {
    for (int hour = 6; hour <= state.range(1); hour += 6) {
      cluster.step = 100ms;
      cluster.run_for(10s);
      for (std::uint32_t feeder = 0; feeder < cluster.feeders.size() / 5; ++feeder) {
        cluster.deliver_records({cluster.open_breaker(feeder)});
        cluster.feeders[feeder].breaker.is_open = false;
      }
      cluster.run_for(20s);
      cluster.acknowledgements.clear();
      cluster.step = 400ms;
      cluster.run_for(6h - 30s);
      fmt::print(stderr, "hour {:3}: {} keys, store {:.2f} MB, heap with the store {:.2f} MB\n",
                 hour, cluster.store.get_entries().size(), cluster.store.get_size_bytes() / 1e6,
                 measure_heap_mb());
    }
  }
}

/// Reports the size of a full event log, and times the trim of its older half.
void trim_full_log(benchmark::State& state) {
  TestCluster cluster(load_grid());
  cluster.nodes.resize(1);
  cluster.run_until_table();
  const double initial_heap_mb = measure_heap_mb();
  for (std::size_t count = 1; count <= max_log_entry_count; ++count) {
    cluster.deliver_records({cluster.open_breaker(count % 100)});
    if (count % 100 == 0) {
      cluster.run_for(count == max_log_entry_count / 2 ? 70s : cluster.step);
      cluster.acknowledgements.clear();
    }
  }
  state.counters["heap_mb"] = measure_heap_mb() - initial_heap_mb;
  state.counters["store_mb"] = cluster.store.get_size_bytes() / 1e6;
  for ([[maybe_unused]] const auto iteration : state) {
    cluster.execute_command(TrimCommand{cluster.now.grid - 61s});
  }
  state.counters["remaining"] = cluster.get_leader().get_state().log.get_entries().size();
}

BENCHMARK(trim_full_log)->Iterations(1)->Unit(benchmark::kMillisecond);
BENCHMARK(plan_table)
    ->Arg(460)
    ->Arg(2'000)
    ->Arg(10'000)
    ->Arg(50'000)
    ->Unit(benchmark::kMillisecond);
BENCHMARK(sign_table)
    ->Arg(460)
    ->Arg(2'000)
    ->Arg(10'000)
    ->Arg(50'000)
    ->Unit(benchmark::kMillisecond);
BENCHMARK(measure_growth)
    ->Args({460, 192})
    ->Args({10'000, 36})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace zomara
