#include "relay/decision/swing_round.hpp"

#include <cmath>
#include <numbers>
#include <vector>

#include <gmock/gmock.h>

#include "relay/decision/posteriors.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Frequency swings by 0.3 Hz, first down. Other relays shed 4% more at `other_step_time`.
std::vector<Duration> list_step_times(double period_s, bool is_disconnected,
                                      Duration other_step_time = 1h) {
  GaussianLoss loss(150, 1);
  SlowRound frequency({});
  SwingRound round;
  std::vector<Duration> times;
  for (Duration elapsed = 0s; elapsed < 12s; elapsed += sample_period) {
    const double phase = 2 * std::numbers::pi * to_seconds(elapsed) / period_s;
    frequency.handle_sample(
        {.time = start_time + elapsed, .frequency_hz = 50 - 0.3 * std::sin(phase)});
    const ShedPolicy policy = loss.make_policy(elapsed, elapsed < other_step_time ? 0.98 : 1.02);
    if (SwingRound::is_due(elapsed) && round.take_step_mw(policy, frequency, is_disconnected) > 0) {
      times.push_back(elapsed);
    }
  }
  return times;
}

TEST(SwingRound, ShedsOnceAsFrequencyFallsThroughNominal) {
  EXPECT_THAT(list_step_times(7, false), ElementsAre(7240ms));
}

TEST(SwingRound, ShedsForASlowSwingBeforeTheIncidentEndsUnlessFrequencyStillRises) {
  EXPECT_THAT(list_step_times(11, false), ElementsAre(9240ms));
  EXPECT_THAT(list_step_times(14, false), IsEmpty());
}

TEST(SwingRound, ShedsInACutOffRelayOnlyIfConnectedRelaysDoNot) {
  EXPECT_THAT(list_step_times(11, true), ElementsAre(9740ms));
  EXPECT_THAT(list_step_times(11, true, 9400ms), IsEmpty());
}

}  // namespace
}  // namespace zomara
