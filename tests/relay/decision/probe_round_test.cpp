#include "relay/decision/probe_round.hpp"

#include <gtest/gtest.h>

#include "relay/decision/posteriors.hpp"

namespace zomara {
namespace {

constexpr Duration start = 440ms;

TEST(ProbeRound, FindsTheReachFromTheTimesOfOpeningsWhateverTheEstimate) {
  for (const double deficit_mw : {45, 80, 160}) {
    GaussianLoss loss(0.75 * deficit_mw, 1);
    ProbeRound probe(loss.make_policy(start, 0.7), start);
    Duration elapsed = start;
    do {
      elapsed += sample_period;
      int open_percent = 70;
      for (int percent = 70; percent < 90; ++percent) {
        const Duration breaker_time = percent % 3 == 0 ? 60ms : 80ms;
        if (probe.is_due(elapsed - breaker_time, percent * deficit_mw / 100, deficit_mw)) {
          ++open_percent;
        }
      }
      probe.record_share(elapsed, open_percent / 100.0);
    } while (!probe.has_ended(elapsed, 0.75 * deficit_mw));
    EXPECT_NEAR(probe.compute_reach_mw(), 0.9 * deficit_mw, 0.03 * deficit_mw);
  }
}

TEST(ProbeRound, DoesNotCountLoadThatOpensTooSoonForItsFirstSlot) {
  ProbeRound probe(GaussianLoss(115, 1).make_policy(start, 0.84), start);
  probe.record_share(start + 40ms, 0.86);
  EXPECT_FALSE(probe.has_progress());
  probe.record_share(start + 60ms, 0.88);
  EXPECT_TRUE(probe.has_progress());
}

}  // namespace
}  // namespace zomara
