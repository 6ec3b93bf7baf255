#include "devices/daemon/utc_clock.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr Duration midnight = std::chrono::days(20'000);

/// Returns what remains of `error` after `duration`, from a step at `utc`.
Duration follow_step(Duration error, Duration utc, Duration duration) {
  for (; duration > 0s; duration -= 100ms) {
    error -= compute_clock_correction(error, utc += 100ms, 100ms);
  }
  return error;
}

TEST(ClockCorrection, FollowsAStepOfASecondWithinAMinute) {
  for (const Duration error : {-1s, 1s}) {
    EXPECT_EQ(follow_step(error, midnight + 5h, 60s), 0s);
  }
}

TEST(ClockCorrection, AbsorbsALeapSecondAtAMillisecondASecond) {
  EXPECT_EQ(follow_step(-1s, midnight - 1s, 900s), -100ms);
  EXPECT_EQ(follow_step(-1s, midnight - 1s, 1000s), 0s);
}

TEST(ClockCorrection, StaysWithTheFleetThroughAStepOfMinutes) {
  for (const Duration error : {-2min, 2min}) {
    EXPECT_EQ(follow_step(error, midnight + 5h, 10min), error);
  }
}

/// Returns the delay until a reset is due, or `Duration::max()` if none is within 10 minutes.
Duration find_reset_delay(Duration error, Duration hold_duration) {
  ClockResetTimer timer;
  for (Duration time = 0s; time < 10min; time += 500ms) {
    if (timer.add_observation(MonotonicTime(time), error, time < hold_duration)) {
      return time;
    }
  }
  return Duration::max();
}

TEST(ClockCorrection, ResetsTheClockOfAHostThatStartedAnHourWrong) {
  for (const Duration error : {-1h, 1h}) {
    EXPECT_EQ(find_reset_delay(error, 0s), 10s);
    EXPECT_EQ(find_reset_delay(error, 30s), 40s);
    EXPECT_EQ(find_reset_delay(error, 10min), Duration::max());
  }
  EXPECT_EQ(find_reset_delay(60s, 0s), Duration::max());
}

}  // namespace
}  // namespace zomara
