#include "devices/daemon/utc_clock.hpp"

#include <gtest/gtest-spi.h>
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

// The host started with a wrong UTC, which is then corrected.
TEST(KnownIssueClockCorrection, FollowsAStepOfAnHourWithinTenMinutes) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(follow_step(-1h, midnight + 5h, 10min).count(), 0), "");
}

}  // namespace
}  // namespace zomara
