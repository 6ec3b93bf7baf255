#include "common/bus/clock.hpp"

#include "common/bus/bus_fixture.hpp"
#include "common/bus/clock_filter.hpp"
#include "support/wall_clock_step.hpp"

namespace zomara {
namespace {

using SampleClock = BusFixture;

Duration get_offset(const HostClock& clock) {
  const Now now = clock.get_now();
  return now.grid.time_since_epoch() - now.monotonic.time_since_epoch();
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

TEST(ClockFilter, RejectsReplayedResponses) {
  ClockFilter filter(BootId{1});
  const ClockExchange exchange = filter.make_request(MonotonicTime(10s), GridTime(500s));
  EXPECT_FALSE(filter.add_response(MonotonicTime(12s), exchange));
  EXPECT_FALSE(ClockFilter(BootId{2}).add_response(MonotonicTime(10s + 1ms), exchange));
}

}  // namespace
}  // namespace zomara
