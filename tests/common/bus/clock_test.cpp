#include "common/bus/clock.hpp"

#include "common/bus/bus_fixture.hpp"
#include "common/bus/clock_filter.hpp"
#include "common/bus/layout.hpp"
#include "common/bus/node_clock.hpp"
#include "support/wall_clock_step.hpp"

namespace zomara {
namespace {

using SampleClock = BusFixture;

Duration get_offset(const HostClock& clock) {
  const MonotonicTime time = get_boot_time();
  return clock.get_grid_time(time).time_since_epoch() - time.time_since_epoch();
}

TEST_F(SampleClock, IgnoresAWallClockStepOfAnHourEvenAcrossAPlantRestart) {
  const HostClock clock(nodes.make_config(plant_id).runtime_directory);
  const Duration offset = get_offset(clock);
  for (const time_t step_s : {3600, -3600}) {
    const WallClockStep step(step_s * 1s);
    const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
    EXPECT_NEAR(to_seconds(wall_time - sample_time.time_since_epoch()), step_s, 600);
    EXPECT_EQ(get_offset(clock), offset);
    start_publisher();
    EXPECT_EQ(get_offset(clock), offset);
  }
}

TEST_F(SampleClock, RestartsDoNotMoveAKeptClockAhead) {
  const HostClock clock(nodes.make_config(plant_id).runtime_directory);
  const Duration offset = get_offset(clock);
  for (int restart = 0; restart < 6; ++restart) {
    start_publisher(floor_to_sample(publisher->get_now().grid) + saved_time_lead);
  }
  EXPECT_EQ(get_offset(clock), offset);
}

TEST_F(SampleClock, WithoutAKeptClockItWaitsForTheSavedTime) {
  const GridTime saved_time = publisher->get_now().grid + 300ms;
  publisher.reset();
  std::filesystem::remove_all(nodes.make_config(plant_id).runtime_directory);
  start_publisher(saved_time);
  const GridTime time = publisher->get_now().grid;
  EXPECT_GE(time, saved_time);
  EXPECT_LE(time.time_since_epoch(),
            std::chrono::system_clock::now().time_since_epoch() + sample_period);
}

TEST_F(SampleClock, NodeTimeCountsASuspendOnce) {
  const HostClock host_clock(nodes.make_config(plant_id).runtime_directory);
  NodeClock clock(host_clock);
  const Now before = clock.get_now();
  suspended_s = 9000;
  const Now after = clock.get_now();
  suspended_s = 0;
  EXPECT_NEAR(to_seconds(after.monotonic - before.monotonic), 9000, 600);
  EXPECT_EQ(after.grid - before.grid, after.monotonic - before.monotonic);
}

TEST_F(SampleClock, NodeTimeFollowsTheSamplesIfEveryLocalClockStopped) {
  const HostClock host_clock(nodes.make_config(plant_id).runtime_directory);
  NodeClock clock(host_clock);
  const Now before = clock.get_now();
  sample_time += 9000s;
  publish_samples();
  EXPECT_EQ(clock.get_now().monotonic - before.monotonic, sample_time - before.grid);
}

TEST_F(SampleClock, CorrectionsOfTheSampleClockDoNotAccumulateInNodeTime) {
  const auto directory = nodes.make_config(plant_id).runtime_directory;
  const HostClock host_clock(directory);
  NodeClock clock(host_clock);
  for (int index = 0; index < 100; ++index) {
    const MonotonicTime time = clock.get_now().monotonic;
    ASSERT_LE(time, get_boot_time());
    map_bus_layout(directory)->clock_offset_ns += Duration(index % 2 == 0 ? 30ms : -30ms).count();
  }
}

TEST_F(SampleClock, IsUnsetOnAHostWithoutItsBridge) {
  EXPECT_FALSE(HostClock(nodes.make_config(bridge_id).runtime_directory).is_synchronized());
}

TEST(ClockFilter, UsesTheExchangeWithTheShortestRoundTrip) {
  ClockFilter filter(BootId{1});
  ClockExchange exchange = filter.make_request(MonotonicTime(10s), std::nullopt);
  exchange.grid_ns = to_nanoseconds(GridTime(510s + 1ms));
  EXPECT_EQ(filter.add_response(MonotonicTime(10s + 2ms), exchange), 500s);
  EXPECT_EQ(filter.add_response(MonotonicTime(10s + 800ms), exchange), 500s);
}

TEST(ClockFilter, FollowsAStepAtTheFirstExchange) {
  ClockFilter filter(BootId{1});
  EXPECT_EQ(filter.add_response(MonotonicTime(10s + 2ms),
                                filter.make_request(MonotonicTime(10s), GridTime(510s + 1ms))),
            500s);
  EXPECT_EQ(filter.add_response(MonotonicTime(11s + 8ms),
                                filter.make_request(MonotonicTime(11s), GridTime(601s + 4ms))),
            590s);
}

TEST(ClockFilter, RejectsReplayedResponses) {
  ClockFilter filter(BootId{1});
  const ClockExchange exchange = filter.make_request(MonotonicTime(10s), GridTime(500s));
  EXPECT_FALSE(filter.add_response(MonotonicTime(12s), exchange));
  EXPECT_FALSE(ClockFilter(BootId{2}).add_response(MonotonicTime(10s + 1ms), exchange));
}

TEST(ClockFilter, MeasuresEachRequestOnce) {
  ClockFilter filter(BootId{1});
  ClockExchange exchange = filter.make_request(MonotonicTime(10s), GridTime(510s + 1ms));
  filter.add_response(MonotonicTime(10s + 2ms), exchange);
  exchange.grid_ns = to_nanoseconds(GridTime(510s + 930ms));
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(filter.add_response(MonotonicTime(10s + 931ms), exchange), 500s);
  }
}

}  // namespace
}  // namespace zomara
