#include <thread>

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "store/supervisor/store_cluster.hpp"

namespace zomara {
namespace {

/// Increments a counter by compare-and-swap. Each response must show the last confirmed value or,
/// after a request with an unknown outcome, the next one.
class CounterWriter {
 public:
  explicit CounterWriter(StoreCluster& cluster) : client_(cluster.get_client()) {
    cluster.commit_request({.comparisons = {{"counter"}}, .puts = {{"counter", "0"}}});
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        increment_counter();
      }
    });
  }

  void wait_for_progress() const {
    const std::uint64_t target = confirmed_value_ + 2;
    wait_until("a confirmed write", [&] { return confirmed_value_ >= target; });
  }

  std::uint64_t get_confirmed_value() const { return confirmed_value_; }

 private:
  void increment_counter() {
    const std::string next_value = std::to_string(confirmed_value_ + 1);
    const StoreResponse response =
        send_and_wait(client_, {.comparisons = {{"counter", std::to_string(confirmed_value_)}},
                                .puts = {{"counter", next_value}},
                                .reads = {{"counter"}}});
    if (response.status != StoreStatus::unavailable) {
      const std::string& value = response.reads.at(0).at(0).value;
      EXPECT_EQ(value, next_value);
      confirmed_value_ = std::stoull(value);
    }
  }

  EtcdClient& client_;
  std::atomic<std::uint64_t> confirmed_value_ = 0;
  std::jthread thread_;
};

void sleep_randomly(Random& random, double max_s) {
  std::this_thread::sleep_for(from_seconds(random.draw_uniform(0, max_s)));
}

/// Kills, pauses or isolates each member with probability `share`, and then heals them.
void inject_faults(StoreCluster& cluster, Random& random, double share) {
  for (std::uint32_t index = 0; index < cluster.get_member_count(); ++index) {
    const double draw = random.draw_uniform() / share;
    if (draw < 0.7) {
      cluster.kill_member(index);
    } else if (draw < 0.85) {
      cluster.get_process(index).signal_group(SIGSTOP);
    } else if (draw < 1) {
      cluster.set_isolation({Role::store, index}, {draw<0.95, draw> 0.9});
    }
  }
  sleep_randomly(random, 0.8);
  for (std::uint32_t index = 0; index < cluster.get_member_count(); ++index) {
    cluster.start_member(index);
    cluster.get_process(index).signal_group(SIGCONT);
    cluster.set_isolation({Role::store, index}, {});
  }
}

/// Restarts a minority with old or empty disks, in half of the calls as all members crash.
void damage_disks(StoreCluster& cluster, Random& random) {
  if (random.draw_bernoulli(0.5)) {
    cluster.kill_all_members();
  }
  for (std::uint32_t count = 0; count < cluster.get_member_count() / 2; ++count) {
    const std::uint32_t index = random.draw_index(cluster.get_member_count());
    cluster.kill_member(index);
    random.draw_bernoulli(0.5) ? cluster.empty_disk(index) : cluster.roll_back_disk(index);
  }
  for (std::uint32_t index = 0; index < cluster.get_member_count(); ++index) {
    cluster.start_member(index);
  }
}

/// `--gtest_random_seed=N` selects another fault schedule.
void run_random_faults(std::uint32_t member_count) {
  Random random(GTEST_FLAG_GET(random_seed), member_count);
  StoreCluster cluster(member_count);
  cluster.start_all_members();
  CounterWriter writer(cluster);
  for (std::uint32_t index = 0; index < member_count; ++index) {
    cluster.save_disk(index);
  }
  for (int round = 0; round < 2; ++round) {
    damage_disks(cluster, random);
    // These faults fall in the middle of the rejoin or the cold start.
    for (const double share : {0.4, 1.0}) {
      sleep_randomly(random, 1.2);
      inject_faults(cluster, random, share);
    }
    cluster.start_all_members();
    writer.wait_for_progress();
  }
  testing::Test::RecordProperty("confirmed_writes", std::to_string(writer.get_confirmed_value()));
}

TEST(RandomFaultRealTime, ThreeMembersLoseNoConfirmedWrite) { run_random_faults(3); }

TEST(RandomFaultRealTime, FiveMembersLoseNoConfirmedWrite) { run_random_faults(5); }

}  // namespace
}  // namespace zomara
