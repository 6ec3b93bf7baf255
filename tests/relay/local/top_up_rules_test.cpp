#include "relay/local/top_up_rules.hpp"

#include "relay/local/rule_fixture.hpp"

namespace zomara {
namespace {

class TopUpRules : public RuleFixture {
 protected:
  /// Continues until `count` samples from the onset. Inertia and load damping cover `imbalance_mw`.
  void add_imbalance(int count, double imbalance_mw, double swing_hz = 0) {
    const auto sample_count = static_cast<int>(onset + count - 1 - bus.get_now());
    add_samples(sample_count * sample_period, [&, start = reading](double age_s) {
      const double final_hz = -imbalance_mw / 14;
      return Reading{std::lerp(final_hz, start.deviation_hz, std::exp(-0.14 * age_s)) +
                         make_swing_hz(age_s, swing_hz),
                     start.voltage_pu};
    });
  }

  RuleResult check_remainder() const {
    return apply_top_up_rule(make_context()).value_or(RuleResult());
  }
};

TEST_F(TopUpRules, ShedsMostOfARemainderAndNothingAfterAnExactShed) {
  failed_share = 0.09;
  set_step(make_trip_belief(1), 106, LocalState::standalone);
  add_imbalance(2 * check_count, 14);
  EXPECT_NEAR(check_remainder().position_mw, 115, 3);
  add_imbalance(3 * check_count, 0);
  EXPECT_EQ(check_remainder().position_mw, 0);
}

// A short circuit at a station of such a grid leaves a doubtful belief, and an imbalance of this
// size.
TEST_F(TopUpRules, DefaultStandaloneLossKeepsTheWanderOfALargeGridClosed) {
  set_candidate(make_trip_belief(2));
  incident.loss.belief = {4, {{1, std::nullopt, onset, {30, 10}, {0, 1}}}};
  add_imbalance(2 * check_count, 30);
  EXPECT_GT(check_remainder().position_mw, 0);
  header.set_load_mw(4000);
  EXPECT_EQ(check_remainder().position_mw, 0);
}

TEST(ShedSchedule, StandaloneLossFollowsTheLoadUnlessItIsSet) {
  const ShedSchedule schedule{SystemOptions()};
  EXPECT_DOUBLE_EQ(schedule.get_standalone_mw(30), 3);
  EXPECT_DOUBLE_EQ(schedule.get_standalone_mw(780), 40);
  EXPECT_DOUBLE_EQ(schedule.get_standalone_mw(60'000), 2400);
  EXPECT_DOUBLE_EQ(ShedSchedule({.standalone_loss_mw = 40}).get_standalone_mw(4000), 40);
}

TEST_F(TopUpRules, TrustsTheMeasurementOverAFallOfItsOwnLoad) {
  inputs.load_ratio = 0.7;
  set_step(make_trip_belief(1), 100, LocalState::standalone);
  add_imbalance(2 * check_count, 1);
  EXPECT_EQ(check_remainder().position_mw, 0);
  add_imbalance(3 * check_count, 30);
  EXPECT_NEAR(check_remainder().position_mw, 131, 3);
}

TEST_F(TopUpRules, SkipsACheckWhoseWindowHoldsAnotherShed) {
  set_step(make_trip_belief(1), 100, LocalState::standalone);
  add_imbalance(2 * check_count - 15, 25);
  add_shed(300ms);
  EXPECT_FALSE(apply_top_up_rule(make_context()));
}

TEST_F(TopUpRules, StaysInsideTheLossWhileAFleetMayWork) {
  set_step(make_trip_belief(1), 92, LocalState::following);
  add_imbalance(2 * check_count, 11);
  const RuleResult result = check_remainder();
  EXPECT_FALSE(result.has_missed_shed);
  EXPECT_GT(result.position_mw, 92);
  EXPECT_LT(result.position_mw, 97);
}

TEST_F(TopUpRules, TakesALargeRemainderForAMissedShed) {
  set_step(make_trip_belief(1), 72, LocalState::following);
  add_imbalance(2 * check_count, 28);
  EXPECT_TRUE(check_remainder().has_missed_shed);
  EXPECT_NEAR(check_remainder().position_mw, 93, 2);
}

TEST_F(TopUpRules, IgnoresOneFallingHalfOfAnOscillation) {
  incident.loss.belief = make_trip_belief(2);
  set_candidate(make_trip_belief(2));
  add_imbalance(check_count, -8);
  add_imbalance(2 * check_count, 15);
  EXPECT_EQ(check_remainder().position_mw, 0);
}

TEST_F(TopUpRules, RecoveryLeavesAMarginForASwingAndStaysInTheTolerance) {
  // The rule runs when the sample index is a multiple of `overdue_count`.
  constexpr int count = 20 * CutOffContract::overdue_count + 1;
  set_step(make_trip_belief(1), 100, LocalState::standalone);
  add_fall(1s, 0.12);
  const BusMonitor earlier_bus = bus;
  const Reading earlier_reading = reading;
  add_imbalance(count, 0);
  EXPECT_EQ(apply_recovery_rule(make_context()).value_or(RuleResult()).position_mw, 100);
  bus = earlier_bus;
  reading = earlier_reading;
  add_imbalance(count, 0, 0.14);
  const double mw = apply_recovery_rule(make_context()).value_or(RuleResult()).position_mw;
  EXPECT_GT(mw, 100);
  EXPECT_LT(mw, 107);
}

}  // namespace
}  // namespace zomara
