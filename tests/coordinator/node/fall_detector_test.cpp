#include "coordinator/node/fall_detector.hpp"

#include <cmath>
#include <numbers>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr GridTime start_time{1000s};

/// Returns `SwitchingContext::last_fall` after 40 s of an oscillation. At `loss_s`, frequency also
/// falls by `loss_hz` within 0.4 s, and then recovers.
GridTime find_last_fall(double amplitude_hz, double period_s, double loss_s, double loss_hz) {
  FallDetector detector(50);
  for (Duration time = 0s; time < 40s; time += sample_period) {
    const double elapsed_s = std::max(to_seconds(time) - loss_s, 0.0);
    detector.add_sample(
        start_time + time,
        50 + amplitude_hz * std::sin(2 * std::numbers::pi * to_seconds(time) / period_s) -
            loss_hz * std::min(elapsed_s / 0.4, std::exp((0.4 - elapsed_s) / 10)));
  }
  SwitchingContext context;
  detector.describe_falls(context);
  return context.last_fall;
}

TEST(FallDetector, TellsASmallLossFromAnOscillationAtEveryPhase) {
  for (const double amplitude_hz : {0.0, 0.02, 0.05, 0.1, 0.15}) {
    for (const double period_s : {0.7, 1.0, 1.5, 2.0, 3.0, 4.0, 6.0, 9.0}) {
      SCOPED_TRACE(testing::Message() << amplitude_hz << " Hz, period " << period_s << " s");
      EXPECT_LT(find_last_fall(amplitude_hz, period_s, 0, 0), start_time + 20s);
      for (int phase = 0; phase < 12; ++phase) {
        EXPECT_GT(find_last_fall(amplitude_hz, period_s, 25 + period_s * phase / 12, 0.05),
                  start_time + 25s)
            << "phase " << phase;
      }
    }
  }
}

TEST(KnownIssueFallDetector, SeesASmallLossSoonAfterALargerSwing) {
  FallDetector detector(50);
  for (Duration time = 0s; time < 40s; time += sample_period) {
    const auto compute_fall_hz = [&](double loss_s, double loss_hz) {
      const double elapsed_s = std::max(to_seconds(time) - loss_s, 0.0);
      return loss_hz * std::min(elapsed_s / 0.4, std::exp(0.4 - elapsed_s));
    };
    detector.add_sample(start_time + time,
                        50 - compute_fall_hz(20, 0.15) - compute_fall_hz(30, 0.05));
  }
  SwitchingContext context;
  detector.describe_falls(context);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(context.last_fall, start_time + 30s), "context.last_fall");
}

TEST(FallDetector, SeesAFallAcrossAShortGapAndAssumesOneInALongGap) {
  FallDetector detector(50);
  SwitchingContext context;
  detector.add_sample(start_time, 50);
  detector.add_sample(start_time + 900ms, 50);
  detector.describe_falls(context);
  EXPECT_LE(context.last_fall, start_time);
  detector.add_sample(start_time + 1800ms, 49.9);
  detector.describe_falls(context);
  EXPECT_EQ(context.last_fall, start_time + 1800ms);
  detector.add_sample(start_time + 30s, 49.9);
  detector.describe_falls(context);
  EXPECT_GT(context.last_fall, start_time + 29s);
}

}  // namespace
}  // namespace zomara
