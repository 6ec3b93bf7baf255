#include "relay/decision/trip_control.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

class TripControlTest : public testing::Test {
 protected:
  void run_for(Duration duration) {
    for (const GridTime end_time = now + duration; now < end_time;) {
      now += sample_period;
      control.handle_sample(now, {.time = now, .breakers = {&breaker, 1}});
    }
  }

  GridTime now{1'000'000s};
  BreakerState breaker;
  TripControl control{ProtectionSettings{}};
};

TEST_F(TripControlTest, ActsOnlyOnALossThatFollowsItsLastPause) {
  run_for(1s);
  const GridTime onset = now;
  run_for(100ms);
  EXPECT_TRUE(control.may_trip_adaptively(onset, onset));
  now += 500ms;
  run_for(1s);
  EXPECT_FALSE(control.may_trip_adaptively(onset, onset));
  EXPECT_TRUE(control.may_trip_adaptively(onset, now));
}

TEST_F(TripControlTest, CommandExpiresWithinTheOrderAllowance) {
  run_for(1s);
  ProtectionOutput output;
  const GridTime expiry =
      control.command_trip(now, TripMode::adaptive, TableVersion{1}, output).command.expiry;
  EXPECT_GT(expiry, now);
  EXPECT_LE(expiry, now + 100ms);
}

}  // namespace
}  // namespace zomara
