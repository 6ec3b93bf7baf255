#include "relay/local/fall_rules.hpp"

#include "relay/local/rule_fixture.hpp"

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

TEST_F(FallRules, EmergencyOpensMostOfAnUnexplainedLossBeforeTheEndOfTheHold) {
  const RuleResult result = run_fall(apply_emergency_rule, 2s, 0.85).value_or(RuleResult());
  EXPECT_NEAR(reading.deviation_hz, -0.5, 0.04);
  // The fall shows 90 MW of 700, and the units that are left have that much less inertia.
  EXPECT_NEAR(result.position_mw, 0.8 * 80, 3);
  EXPECT_TRUE(result.has_missed_shed);
}

TEST_F(FallRules, EmergencyOutwaitsTheHoldAfterAFault) {
  add_blocked_samples(100ms, 0.4);
  EXPECT_TRUE(run_fall(apply_emergency_rule, 2s, 0.85));
  EXPECT_NEAR(reading.deviation_hz, -0.68, 0.04);
}

TEST_F(FallRules, EmergencyWaitsLongerInAFaultThanAfterItsClearing) {
  EXPECT_FALSE(run_fall(apply_emergency_rule, 320ms, 2, 0.85));
  EXPECT_TRUE(run_fall(apply_emergency_rule, 120ms, 0.5, 0.9));
}

TEST_F(FallRules, EmergencyOutwaitsTheTroughThatFollowsACrest) {
  add_fall(500ms, -0.8);
  EXPECT_FALSE(run_fall(apply_emergency_rule, 500ms, 1.9));
}

TEST_F(FallRules, EmergencyIgnoresTheBackSwingOfAnOvervoltageAfterAClearing) {
  add_blocked_samples(280ms, 0.2);
  add_fall(60ms, 0, 1.1);
  EXPECT_FALSE(run_fall(apply_emergency_rule, 120ms, 3.5));
}

TEST_F(FallRules, EmergencyOpensTheImportOfASmallIslandAsAShareOfTheTable) {
  // Its units supply half of its load, so it falls as the grid would for a deficit of all 700 MW.
  const RuleResult result = run_fall(apply_emergency_rule, 1s, 7).value_or(RuleResult());
  EXPECT_NEAR(result.position_mw, 350, 10);
}

TEST_F(FallRules, EmergencyIgnoresThePulseOfAPhaseJump) {
  add_fall(60ms, 0, 0.98);
  EXPECT_FALSE(run_fall(apply_emergency_rule, 60ms, 25));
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
  EXPECT_NEAR(reading.deviation_hz, -0.82, 0.05);
  EXPECT_LT(result.position_mw, 100 + 0.6 * 120);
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
  // An eighth of the 530 MW that are closed: 10% slow the rotors, and the voltage removes 3%.
  EXPECT_NEAR(result.position_mw, 170 + 0.8 * 530 / 8, 3);
  EXPECT_EQ(result.loss.value_or(LocalLoss()).earlier_mw, 170);
}

TEST_F(FallRules, FallOpensAShareAtTheEndOfTheHold) {
  const RuleResult result = run_fall(apply_fall_rule, 3s, 0.45).value_or(RuleResult());
  EXPECT_NEAR(bus.get_now() - onset, CutOffContract::held_count, 3);
  EXPECT_GT(result.position_mw, CutOffContract::promised_share * 50);
  EXPECT_LT(result.position_mw, CutOffContract::reach_share * 50);
}

TEST_F(FallRules, FallTakesTheSizeOfACandidateThatTheBalanceConfirms) {
  set_candidate(make_trip_belief(2));
  EXPECT_NEAR(run_fall(apply_fall_rule, 3s, 0.45).value_or(RuleResult()).position_mw,
              CutOffContract::mean_share * 60, 1);
}

TEST_F(FallRules, FallIgnoresADeficitThatTheExcitersSwingImitatesAfterAFault) {
  add_fall(300ms, 0, 0.88);
  add_samples(1400ms, [](double age_s) {
    return Reading{-0.35 * age_s, 1 + 0.05 * std::sin(2 * std::numbers::pi * age_s / 1.4)};
  });
  EXPECT_FALSE(run_fall(apply_fall_rule, 100ms, 0.35));
}

TEST_F(FallRules, FallOpensAShareAfterAFaultIfTheVoltageIsSteady) {
  add_fall(300ms, 0, 0.88);
  EXPECT_TRUE(run_fall(apply_fall_rule, 1500ms, 0.35, 1));
}

TEST_F(FallRules, FallIgnoresGenerationThatHasReturned) {
  add_fall(900ms, 0.45);
  EXPECT_FALSE(run_fall(apply_fall_rule, 2s, -0.05));
}

}  // namespace
}  // namespace zomara
