#include "relay/decision/island_rules.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

class SurplusRuleTest : public testing::Test {
 protected:
  SurplusRuleTest() { append_ramp(12s, 0); }

  void append_ramp(Duration duration, double hz_per_s) {
    for (int count = count_samples(duration); count > 0; --count) {
      deviation_hz += hz_per_s * to_seconds(sample_period);
      trace.add_point(++index, {static_cast<float>(deviation_hz), 1});
    }
  }

  void append_jump(double jump_hz) {
    trace.add_point(++index, {static_cast<float>(deviation_hz + jump_hz), 1});
    trace.add_point(++index, {static_cast<float>(deviation_hz + jump_hz), 1});
  }

  bool refuses_round(Duration onset_age, float lowest_deviation_hz) const {
    wire::IncidentSummary summary;
    summary.set_deviation_hz(lowest_deviation_hz);
    summary.mutable_round()->set_onset_ns(to_nanoseconds(to_sample_time(index) - onset_age));
    return shows_surplus(trace, summary, {});
  }

  Trace trace;
  SampleIndex index = 1000;
  double deviation_hz = 0;
};

TEST_F(SurplusRuleTest, OnlyAnUnheardRelayBelievesItsOwnFallOverASummary) {
  wire::IncidentSummary summary;
  EXPECT_TRUE(describes_island(trace, summary, true, {}));
  append_ramp(1s, -0.5);
  EXPECT_FALSE(describes_island(trace, summary, true, {}));
  EXPECT_TRUE(describes_island(trace, summary, false, {}));
  summary.set_deviation_hz(-0.4F);
  EXPECT_TRUE(describes_island(trace, summary, true, {}));
  summary.set_deviation_hz(NAN);
  EXPECT_FALSE(describes_island(trace, summary, false, {}));
}

TEST_F(SurplusRuleTest, RefusesWhileHighAndRisingAndAnotherBusIsLow) {
  append_jump(0.5);
  append_ramp(300ms, 0.6);
  EXPECT_TRUE(refuses_round(340ms, -0.4F));
}

TEST_F(SurplusRuleTest, RefusesIfItHasSeenNoFallSinceTheSplit) {
  append_jump(0.5);
  append_ramp(900ms, 0.2);
  EXPECT_TRUE(refuses_round(200ms, 0.18F));
  append_ramp(3s, 0.1);
  append_ramp(2s, -0.05);
  EXPECT_TRUE(refuses_round(5940ms, 0.3F));
}

TEST_F(SurplusRuleTest, RefusesAfterItsIslandHasCollapsedByOverFrequency) {
  append_ramp(1s, 2.2);
  index += count_samples(3s);
  EXPECT_TRUE(refuses_round(100ms, 0));
}

TEST_F(SurplusRuleTest, FollowsWhileALineFaultHasRaisedEveryBus) {
  append_jump(0.8);
  append_ramp(200ms, 1.5);
  EXPECT_FALSE(refuses_round(240ms, 0.1F));
}

TEST_F(SurplusRuleTest, FollowsALossThatInterruptsARise) {
  append_ramp(1s, 0.4);
  append_jump(-0.2);
  append_ramp(20ms, -0.5);
  EXPECT_FALSE(refuses_round(60ms, -1));
}

TEST_F(SurplusRuleTest, FollowsADistantLossWhileTheSwingOfAnEarlierShedStillRises) {
  append_ramp(500ms, -0.8);
  append_ramp(5s, 0.105);
  EXPECT_FALSE(refuses_round(100ms, -0.1F));
  append_ramp(100ms, 1);
  EXPECT_TRUE(refuses_round(200ms, -0.1F));
}

TEST_F(SurplusRuleTest, FollowsAUnitTripAfterALoadDropThatEveryBusShows) {
  append_ramp(1200ms, 0.3);
  wire::IncidentSummary summary;
  summary.set_deviation_hz(0.3F);
  summary.mutable_round()->set_onset_ns(to_nanoseconds(to_sample_time(index) - 40ms));
  EXPECT_TRUE(shows_surplus(trace, summary, {}));
  summary.mutable_round()->set_unit(4);
  EXPECT_FALSE(shows_surplus(trace, summary, {}));
  summary.set_deviation_hz(-0.1F);  // As in the swing after a fault.
  EXPECT_FALSE(shows_surplus(trace, summary, {}));
}

TEST_F(SurplusRuleTest, FollowsACompletionInTheOvershootOfAShed) {
  append_ramp(500ms, -1);
  append_ramp(4s, 0.2);
  EXPECT_FALSE(refuses_round(4500ms, 0.3F));
  EXPECT_FALSE(refuses_round(3s, 0.3F));
}

TEST_F(SurplusRuleTest, FollowsThroughAnUpwardPhaseJump) {
  append_jump(3);
  EXPECT_FALSE(refuses_round(40ms, -1));
}

}  // namespace
}  // namespace zomara
