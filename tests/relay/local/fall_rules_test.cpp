#include "relay/local/fall_rules.hpp"

#include "relay/local/rule_fixture.hpp"
#include "relay/local/swing_belief.hpp"

namespace zomara {
namespace {

class FallRules : public RuleFixture {
 protected:
  using Rule = std::optional<RuleResult> (*)(const RuleContext&);

  /// Lowers frequency until `apply_rule` has a result, or for `duration`.
  std::optional<RuleResult> run_fall(Rule apply_rule, Duration duration, double hz_per_s,
                                     std::optional<double> voltage_pu = {}) {
    for (int count = 0; count < count_samples(duration); ++count) {
      add_fall(sample_period, hz_per_s, voltage_pu);
      if (std::optional<RuleResult> result = apply_rule(make_context())) {
        return result;
      }
    }
    return std::nullopt;
  }
};

TEST_F(FallRules, SwingBeliefNamesTheUnitWhoseOutputIsNearTheImbalance) {
  add_fall(600ms, 0.8);
  const LossBelief belief = infer_swing_belief(make_context(), onset, onset + 6, bus.get_now());
  EXPECT_EQ(belief.explanations.front().unit, 1U);
  EXPECT_NEAR(belief.compute_quantile_mw(0.5), 100, 1);
}

TEST_F(FallRules, SwingBeliefAddsTheLoadThatALowVoltageRemoves) {
  add_fall(600ms, 0.5, 0.92);
  EXPECT_NEAR(
      infer_swing_belief(make_context(), onset, onset + 6, bus.get_now()).compute_quantile_mw(0.5),
      100, 1);
}

TEST_F(FallRules, SwingBeliefIsEmptyInARise) {
  add_fall(600ms, -0.3);
  EXPECT_TRUE(infer_swing_belief(make_context(), onset, onset, bus.get_now()).explanations.empty());
}

TEST_F(FallRules, EmergencyOpensAnUnexplainedTripBeforeTheEndOfTheHold) {
  const RuleResult result = run_fall(apply_emergency_rule, 2s, 0.85).value_or(RuleResult());
  EXPECT_GT(reading.deviation_hz, -0.6);
  EXPECT_NEAR(result.position_mw, 100, 3);
  EXPECT_TRUE(result.has_missed_shed);
}

TEST_F(FallRules, EmergencyOutwaitsTheHoldAfterAFault) {
  add_blocked_samples(100ms, 0.4);
  EXPECT_TRUE(run_fall(apply_emergency_rule, 2s, 0.85));
  EXPECT_NEAR(reading.deviation_hz, -0.73, 0.04);
}

TEST_F(FallRules, EmergencyRaisesAShareToTheWholeLoss) {
  add_steady_samples(1s);
  set_step(make_trip_belief(1), 72, LocalState::following);
  EXPECT_NEAR(run_fall(apply_emergency_rule, 3s, 0.9).value_or(RuleResult()).position_mw, 100, 1);
}

TEST_F(FallRules, EmergencyTakesAFallWithNoJumpAfterAShedForASwing) {
  add_steady_samples(400ms);
  set_step(make_trip_belief(1), 100, LocalState::standalone);
  const RuleResult result = run_fall(apply_emergency_rule, 3s, 1.2).value_or(RuleResult());
  EXPECT_EQ(result.rule, LocalRule::emergency);
  EXPECT_NEAR(reading.deviation_hz, -1, 0.05);
}

TEST_F(FallRules, EmergencyShedsNothingForTheLoadOfAnOvervoltage) {
  add_steady_samples(400ms);
  set_step(make_trip_belief(1), 100, LocalState::standalone);
  EXPECT_FALSE(run_fall(apply_emergency_rule, 900ms, 1.2, 1.2));
}

TEST_F(FallRules, EmergencySizesAFurtherLossFromItsJump) {
  add_steady_samples(400ms);
  set_step(make_trip_belief(0), 170, LocalState::standalone);
  add_steady_samples(3s);
  const RuleResult result = run_fall(apply_emergency_rule, 3s, 0.7, 0.97).value_or(RuleResult());
  EXPECT_GT(reading.deviation_hz, -0.9);
  EXPECT_NEAR(result.position_mw, 270, 3);
}

TEST_F(FallRules, FallOpensAShareAtTheEndOfTheHold) {
  const RuleResult result = run_fall(apply_fall_rule, 3s, 0.45).value_or(RuleResult());
  EXPECT_NEAR(bus.get_now() - onset, CutOffContract::held_count, 3);
  EXPECT_GT(result.position_mw, CutOffContract::promised_share * 60);
  EXPECT_LT(result.position_mw, CutOffContract::reach_share * 60);
}

TEST_F(FallRules, FallIgnoresGenerationThatHasReturned) {
  add_fall(900ms, 0.45);
  EXPECT_FALSE(run_fall(apply_fall_rule, 2s, -0.05));
}

}  // namespace
}  // namespace zomara
