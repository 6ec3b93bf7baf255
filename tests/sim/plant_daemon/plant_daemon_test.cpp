#include <gtest/gtest.h>

#include "common/bus/clock.hpp"
#include "common/bus/subscriber.hpp"
#include "common/config/host_config.hpp"
#include "common/input/files.hpp"
#include "support/node_process.hpp"
#include "support/test_nodes.hpp"
#include "support/wait_until.hpp"

namespace zomara {
namespace {

/// A real plant. The test is the relay of feeder 0.
class PlantDaemonRealTime : public testing::Test {
 protected:
  void SetUp() override {
    nodes.add_node({Role::plant, 0});
    nodes.add_node({Role::relay, 0});
    plant_config = nodes.make_config({Role::plant, 0});
    std::filesystem::create_directories(plant_config.data_directory);
    write_file(plant_config.data_directory / plant_settings_file_name, "duration_s = 1\n");
    NodeConfig relay_config = nodes.make_config({Role::relay, 0});
    relay_config.substation_feeders = {FeederId{0}};
    subscriber.emplace(relay_config);
    clock.emplace(relay_config.runtime_directory);
    restart_plant();
  }

  /// Sends SIGKILL to a running plant, and waits for a sample of the new one.
  void restart_plant() {
    start_node(plant_config, plant);
    const GridTime start_time = clock->get_now().grid;
    ASSERT_TRUE(read_samples_until([&] { return sample.time > start_time; }));
  }

  bool read_samples_until(const std::function<bool()>& condition, Duration timeout = 10s) {
    return wait_until(
        [&] {
          while (const std::optional<Sample> next =
                     subscriber->read_sample(clock->get_now().grid)) {
            sample = *next;
          }
          return condition();
        },
        timeout);
  }

  void open_breaker() {
    subscriber->send_command({.expiry = sample.time + 10s});
    ASSERT_TRUE(read_samples_until([&] { return sample.breakers[0].is_open; }));
  }

  bool wait_for_saved_counter(Duration timeout) {
    return read_samples_until([&] { return sample.unsaved_counters == 0; }, timeout);
  }

  TestNodes nodes;
  NodeConfig plant_config;
  std::optional<BusSubscriber> subscriber;
  std::optional<HostClock> clock;
  std::optional<ChildProcess> plant;
  Sample sample;
};

TEST_F(PlantDaemonRealTime, BreakerOpensWithAFullDiskAndItsCounterSurvivesOnceMarkedAsSaved) {
  set_file_size_limit(*plant, 0);
  open_breaker();
  EXPECT_FALSE(wait_for_saved_counter(300ms));
  set_file_size_limit(*plant, RLIM_INFINITY);
  ASSERT_TRUE(wait_for_saved_counter(10s));
  restart_plant();
  EXPECT_EQ(sample.breakers[0], (BreakerState{1, true}));
  EXPECT_EQ(sample.unsaved_counters, 0);
}

TEST_F(PlantDaemonRealTime, RestartLeavesAGapInWhichAGridCouldReachItsInitialState) {
  open_breaker();
  ASSERT_TRUE(wait_for_saved_counter(10s));  // The plant has now saved a time too.
  const GridTime last_time = sample.time;
  restart_plant();
  EXPECT_GE(sample.time - last_time, 3s);
}

TEST_F(PlantDaemonRealTime, CounterThatACrashRollsBackWasNeverMarkedAsSaved) {
  set_file_size_limit(*plant, 0);
  open_breaker();
  EXPECT_FALSE(wait_for_saved_counter(300ms));
  restart_plant();
  EXPECT_EQ(sample.breakers[0], BreakerState{});
}

}  // namespace
}  // namespace zomara
