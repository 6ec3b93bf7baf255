#include <algorithm>
#include <thread>

#include <benchmark/benchmark.h>

#include "common/process/resource_usage.hpp"
#include "store/etcd/member_disk.hpp"
#include "store/supervisor/store_cluster.hpp"

namespace zomara {
namespace {

using Clock = std::chrono::steady_clock;

StoreRequest make_put(std::size_t value_bytes) {
  return {.puts = {{"key", std::string(value_bytes, 'x')}}};
}

/// Times `recover` on a serving cluster of three, given its leader, after `write_count` writes.
void measure_recovery(benchmark::State& state, void (*recover)(StoreCluster&, std::uint32_t),
                      int write_count = 0) {
  StoreCluster cluster;
  cluster.start_all_members();
  for (int index = 0; index < write_count; ++index) {
    cluster.commit_request({.puts = {{std::to_string(index), std::string(3'000, 'x')}}});
  }
  double worst_s = 0;
  for ([[maybe_unused]] auto iteration : state) {
    cluster.start_all_members();
    // etcd derives a member id from the current second, and refuses an id that it has removed.
    std::this_thread::sleep_for(1s);
    const std::uint32_t leader_index = cluster.wait_for_leader();
    const auto start = Clock::now();
    recover(cluster, leader_index);
    cluster.commit_request(make_put(100));
    const double elapsed_s = to_seconds(Clock::now() - start);
    state.SetIterationTime(elapsed_s);
    worst_s = std::max(worst_s, elapsed_s);
    cluster.start_member(leader_index);
    cluster.get_process(leader_index).signal_group(SIGCONT);
  }
  state.counters["worst_ms"] = worst_s * 1e3;
}

void kill_leader(StoreCluster& cluster, std::uint32_t leader_index) {
  cluster.kill_member(leader_index);
}

void pause_leader(StoreCluster& cluster, std::uint32_t leader_index) {
  cluster.get_process(leader_index).signal_group(SIGSTOP);
  std::this_thread::sleep_for(5ms);  // The signal is delivered asynchronously.
}

void rejoin_follower(StoreCluster& cluster, std::uint32_t leader_index) {
  cluster.kill_member((leader_index + 1) % 3);
  cluster.start_all_members();
}

void restart_all(StoreCluster& cluster, std::uint32_t /*leader_index*/) {
  cluster.kill_all_members();
  cluster.start_all_members();
}

void configure_recovery(benchmark::internal::Benchmark* benchmark) {
  benchmark->Iterations(10)->UseManualTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(measure_recovery, kill_leader, kill_leader)->Apply(configure_recovery);
BENCHMARK_CAPTURE(measure_recovery, pause_leader, pause_leader)->Apply(configure_recovery);
BENCHMARK_CAPTURE(measure_recovery, rejoin_follower, rejoin_follower)->Apply(configure_recovery);
// As large as a store after a week, and with a compacted log.
BENCHMARK_CAPTURE(measure_recovery, rejoin_from_snapshot, rejoin_follower, 6'500)
    ->Apply(configure_recovery);
BENCHMARK_CAPTURE(measure_recovery, restart_all, restart_all)->Apply(configure_recovery);

void measure_commit(benchmark::State& state) {
  StoreCluster cluster;
  cluster.start_all_members();
  const StoreRequest request = make_put(state.range(0));
  cluster.commit_request(request);
  for ([[maybe_unused]] auto iteration : state) {
    cluster.commit_request(request);
  }
}

BENCHMARK(measure_commit)->Arg(100)->Arg(100'000)->Iterations(500)->Unit(benchmark::kMillisecond);

double measure_disk_mb(const std::filesystem::path& directory) {
  double size_bytes = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    std::error_code error;
    const std::uintmax_t file_bytes = entry.file_size(error);
    size_bytes += error ? 0 : file_bytes;
  }
  return size_bytes / 1e6;
}

/// Overwrites 10 kB 100 times a second for 5 minutes, and reports one member's use each minute.
void measure_growth(benchmark::State& state) {
  constexpr int writes_per_minute = 6000;
  StoreCluster cluster;
  cluster.start_all_members();
  const auto start = Clock::now();
  int write_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    cluster.commit_request(make_put(10'000));
    std::this_thread::sleep_until(start + ++write_count * Duration(1min) / writes_per_minute);
    if (write_count % writes_per_minute == 0) {
      const std::string minute = std::to_string(write_count / writes_per_minute);
      state.counters["disk_mb_" + minute] = measure_disk_mb(cluster.get_config(0).data_directory);
      state.counters["memory_mb_" + minute] =
          read_resource_usage(cluster.get_process(0).get_pid(), true).proportional_memory_mb;
    }
  }
  const auto restart_time = Clock::now();
  restart_all(cluster, 0);
  state.counters["restart_all_s"] = to_seconds(Clock::now() - restart_time);
}

BENCHMARK(measure_growth)->Iterations(30'000)->Unit(benchmark::kMillisecond);

/// Reports one member's database size after a burst of 100 MB, and after defragmentation.
void measure_burst(benchmark::State& state) {
  StoreCluster cluster;
  cluster.start_all_members();
  for ([[maybe_unused]] auto iteration : state) {
    cluster.commit_request(make_put(1'000'000));
  }
  const auto directory =
      MemberDisk(cluster.get_config(0).data_directory).get_replica_directory() / "member/snap";
  state.counters["database_mb"] = measure_disk_mb(directory);
  // etcd counts compacted pages as free only after later writes.
  for (const auto deadline = Clock::now() + 34s; Clock::now() < deadline;) {
    cluster.commit_request(make_put(100));
    std::this_thread::sleep_for(200ms);
  }
  state.counters["later_database_mb"] = measure_disk_mb(directory);
}

BENCHMARK(measure_burst)->Iterations(100)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace zomara
