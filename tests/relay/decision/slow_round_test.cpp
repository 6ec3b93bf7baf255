#include "relay/decision/slow_round.hpp"

#include <cmath>

#include <gtest/gtest.h>

#include "relay/decision/posteriors.hpp"

namespace zomara {
namespace {

/// Frequency swings about `centre_hz` for 9 s, first down and then up by `amplitude_hz`.
SlowRound observe_swing(double centre_hz, double amplitude_hz) {
  SlowRound round({});
  for (Duration elapsed = 0s; elapsed <= 9s; elapsed += sample_period) {
    round.handle_sample(
        {.time = start_time + elapsed,
         .frequency_hz = centre_hz - amplitude_hz * std::sin(0.65 * to_seconds(elapsed))});
  }
  return round;
}

TEST(SlowRound, ShedsForASwingWhoseTroughWouldLeaveTheSteadyBand) {
  GaussianLoss loss(150, 1);
  const ShedPolicy policy = loss.make_policy(9s, 0.98);
  EXPECT_GT(observe_swing(50, 0.25).compute_swing_step_mw(policy), feeder_mw);
  EXPECT_EQ(observe_swing(50, 0.1).compute_swing_step_mw(policy), 0);
}

TEST(SlowRound, ShedsAfterTheIncidentOnlyAtTheEdgeOfTheSteadyBand) {
  const auto header = make_header(1, 0s);
  EXPECT_GT(observe_swing(49.83, 0).compute_trend_step_mw(9s, *header), 0);
  EXPECT_EQ(observe_swing(49.83, 0).compute_trend_step_mw(10s, *header), 0);
  EXPECT_GT(observe_swing(49.81, 0).compute_trend_step_mw(10s, *header), 0);
}

}  // namespace
}  // namespace zomara
