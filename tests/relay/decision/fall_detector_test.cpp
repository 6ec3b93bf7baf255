#include "relay/decision/fall_detector.hpp"

#include <gtest/gtest.h>

#include "relay/decision/tables.hpp"

namespace zomara {
namespace {

/// Runs 8 s of samples. `get_fall_hz` takes the seconds since `start_time`.
FallDetector run_detector(double (*get_fall_hz)(double)) {
  FallDetector detector;
  for (Duration time = -1s; time < 7s; time += sample_period) {
    detector.handle_sample(
        {.time = start_time + time, .frequency_hz = 50 - get_fall_hz(to_seconds(time))}, 0.003);
  }
  return detector;
}

TEST(FallDetector, RetainsASlowFallAfterFrequencyHasRecovered) {
  const FallDetector detector =
      run_detector([](double time_s) { return time_s > 0 && time_s < 0.7 ? 0.06 * time_s : 0; });
  EXPECT_FALSE(detector.is_falling(start_time + 7s));
  EXPECT_TRUE(detector.has_fallen_since(start_time));
}

TEST(FallDetector, DoesNotRetainAPhaseJump) {
  const FallDetector detector =
      run_detector([](double time_s) { return time_s > 0 && time_s < 0.07 ? 1.0 : 0; });
  EXPECT_FALSE(detector.has_fallen_since(start_time));
}

}  // namespace
}  // namespace zomara
