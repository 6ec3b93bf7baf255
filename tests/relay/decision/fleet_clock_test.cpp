#include "relay/decision/fleet_clock.hpp"

#include <gtest/gtest.h>

#include "relay/decision/tables.hpp"

namespace zomara {
namespace {

void record_signals(FleetClock& clock, Duration sample, Duration lateness, int count) {
  wire::IncidentSignal signal;
  signal.set_sample_ns(to_nanoseconds(start_time + sample));
  for (int index = 0; index < count; ++index) {
    clock.record_signal(start_time + sample + lateness, signal);
  }
}

void record_share(FleetClock& clock, Duration sent, Duration complete,
                  std::uint32_t peer_index = 1) {
  wire::IncidentShare share;
  share.set_first_sent_ns(to_nanoseconds(start_time));
  share.set_sent_ns(to_nanoseconds(start_time + sent));
  share.set_as_of_ns(share.sent_ns());
  share.set_complete_ns(to_nanoseconds(start_time + complete));
  clock.record_share(start_time + sent, peer_index, share);
}

TEST(FleetClock, WaitsForOneLateHostButNotForOneLateRelay) {
  for (const auto& [late_count, expected] : {std::pair(1, 140ms), std::pair(25, 60ms)}) {
    FleetClock clock(3);
    record_signals(clock, 140ms, 3ms, 500);
    record_signals(clock, 60ms, 83ms, late_count);
    const FleetTimes times = clock.get_times(start_time + 146ms);
    EXPECT_EQ(times.complete - start_time, expected);
    EXPECT_EQ(times.complete - times.settled, 100ms);
  }
}

TEST(FleetClock, DoesNotTakeItsOwnPauseForLateness) {
  FleetClock clock(3);
  record_signals(clock, 0ms, 150ms, 100);
  EXPECT_LT(clock.get_times(start_time + 150ms).lateness, 30ms);
}

TEST(FleetClock, StopsWhileNoMessageArrives) {
  FleetClock clock(3);
  record_signals(clock, 0ms, 3ms, 100);
  EXPECT_EQ(clock.get_times(start_time + 1s).complete, start_time);
}

TEST(FleetClock, WaitsForAPeerUntilItFallsSilent) {
  FleetClock clock(3);
  record_share(clock, 5ms, 0ms);
  for (Duration sample = 20ms; sample <= 120ms; sample += sample_period) {
    record_signals(clock, sample, 3ms, 100);
    EXPECT_EQ(clock.get_complete(start_time + sample + 10ms) - start_time,
              sample > 100ms ? sample : 0ms);
  }
}

TEST(FleetClock, WaitsForTwoLatePeersButNotForOne) {
  FleetClock clock(4);
  record_signals(clock, 60ms, 3ms, 100);
  record_share(clock, 65ms, 0ms, 1);
  record_share(clock, 65ms, 20ms, 2);
  record_share(clock, 65ms, 60ms, 3);
  EXPECT_EQ(clock.get_complete(start_time + 70ms) - start_time, 20ms);
  record_share(clock, 70ms, 60ms, 2);
  EXPECT_EQ(clock.get_complete(start_time + 70ms) - start_time, 60ms);
}

TEST(FleetClock, ReportsASampleBeforeItsSlowestSignalsArrive) {
  FleetClock clock(3);
  record_signals(clock, 140ms, 3ms, 500);
  record_signals(clock, 60ms, 83ms, 25);
  const FleetTimes times = clock.get_times(start_time + 150ms);
  EXPECT_EQ(times.reported - start_time, 140ms);
  EXPECT_EQ(times.complete - start_time, 60ms);
}

TEST(FleetClock, ReportsAGapInItsPeersShares) {
  FleetClock clock(3);
  record_share(clock, 65ms, 60ms);
  EXPECT_FALSE(clock.get_times(start_time + 65ms).has_gap);
  record_share(clock, 165ms, 160ms);
  EXPECT_TRUE(clock.get_times(start_time + 165ms).has_gap);
  EXPECT_FALSE(clock.knows_exclusions(start_time + 165ms));
}

}  // namespace
}  // namespace zomara
