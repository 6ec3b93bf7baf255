#include "relay/local/loss_rules.hpp"

#include "relay/local/rule_fixture.hpp"

namespace zomara {
namespace {

class LossRules : public RuleFixture {
 protected:
  std::optional<LocalRule> select_rule() const {
    const std::optional<RuleResult> result = apply_loss_rules(make_context());
    return result ? std::optional(result->rule) : std::nullopt;
  }

  double get_position_mw() const {
    return apply_loss_rules(make_context()).value_or(RuleResult()).position_mw;
  }

  /// A trip of 60 MW, of which others have shed `share` from `delay` after it.
  LossExplanation& set_answered_trip(double share, Duration delay) {
    LossExplanation& loss = set_candidate(make_trip_belief(2));
    loss.shed_share = share;
    loss.shed_index = onset + count_samples(delay);
    return loss;
  }
};

TEST_F(LossRules, OpensTheWholeLossOnceTheFleetIsOverdue) {
  set_candidate(make_trip_belief(1));
  add_fall(380ms, 1);
  EXPECT_EQ(select_rule(), std::nullopt);
  add_fall(20ms, 1);
  EXPECT_EQ(select_rule(), LocalRule::whole);
  EXPECT_NEAR(get_position_mw(), 100, 1);
}

TEST_F(LossRules, AwaitsABackupClearingForADoubtfulLossUnlessItIsUrgent) {
  LossExplanation& loss = set_candidate(make_trip_belief(2));
  loss.size.mean_mw = 45;
  candidate->belief.evidence = 4;
  add_fall(400ms, 0.45);
  EXPECT_EQ(select_rule(), std::nullopt);
  loss.size.mean_mw = 100;
  EXPECT_EQ(select_rule(), LocalRule::whole);
}

TEST_F(LossRules, NeedsMoreEvidenceForALossThatBeginsInASwing) {
  add_samples(1s, [](double age_s) { return Reading{make_swing_hz(age_s, 0.05)}; });
  set_candidate(make_trip_belief(1)).onset_index = bus.get_now() + 1;
  candidate->belief.evidence = 10;
  add_fall(400ms, 1);
  EXPECT_EQ(select_rule(), std::nullopt);
  candidate->belief.evidence = 20;
  EXPECT_EQ(select_rule(), LocalRule::whole);
}

TEST_F(LossRules, OpensAShareAfterAPromptShedOnceTheResponseHasEnded) {
  set_answered_trip(0.9, 120ms);
  add_fall(900ms, 0.15);
  EXPECT_EQ(select_rule(), std::nullopt);
  candidate->is_filtered = false;
  EXPECT_EQ(select_rule(), LocalRule::share);
  EXPECT_GT(get_position_mw(), CutOffContract::promised_share * 60);
  EXPECT_LT(get_position_mw(), CutOffContract::reach_share * 60);
}

TEST_F(LossRules, TakesAShedAfterTheDeadlineForOtherRelays) {
  LossExplanation& loss = set_answered_trip(0.6, 460ms);
  add_fall(600ms, 0.4);
  EXPECT_EQ(select_rule(), LocalRule::whole);
  // A fleet is late after a fault.
  loss.has_fault = true;
  EXPECT_EQ(select_rule(), std::nullopt);
}

TEST_F(LossRules, TakesNoShedForAFleetOnceTheNetworkIsKnownToBeDown) {
  set_answered_trip(0.6, 300ms);
  add_fall(400ms, 0.4);
  EXPECT_EQ(select_rule(), std::nullopt);
  is_network_down = true;
  EXPECT_EQ(select_rule(), LocalRule::whole);
}

TEST_F(LossRules, CompletesASmallShedWhenFrequencyIsCritical) {
  LossExplanation& loss = set_answered_trip(0.4, 120ms);
  add_fall(1s, 0.8);
  EXPECT_EQ(select_rule(), LocalRule::whole);
  loss.shed_share = 0.8;
  EXPECT_EQ(select_rule(), LocalRule::share);
}

TEST_F(LossRules, TakesTheShedOfGenerationInAFaultForItsReturn) {
  LossExplanation& loss = set_answered_trip(1, 600ms);
  loss.unit.reset();
  loss.has_fault = true;
  candidate->is_filtered = false;
  add_fall(1s, 0.35);
  EXPECT_EQ(select_rule(), std::nullopt);
  inputs.opening_index = loss.shed_index;
  EXPECT_EQ(select_rule(), LocalRule::share);
}

TEST_F(LossRules, TakesARiseOfASteadyVoltageForNoFault) {
  LossExplanation& loss = set_answered_trip(1, 200ms);
  loss.unit.reset();
  loss.has_fault = true;
  candidate->is_filtered = false;
  add_fall(1s, 0.2, 1.05);
  EXPECT_EQ(select_rule(), LocalRule::share);
}

TEST_F(LossRules, TakesARiseAfterASagForItsClearing) {
  add_fall(200ms, 0, 0.9);
  LossExplanation& loss = set_answered_trip(1, 400ms);
  loss.unit.reset();
  loss.has_fault = true;
  loss.onset_index = bus.get_now() + 1;
  candidate->is_filtered = false;
  add_fall(1s, 0.2, 1.05);
  EXPECT_EQ(select_rule(), std::nullopt);
}

TEST_F(LossRules, TakesALossAfterASurplusForNoReturnIfItIsShedAndFrequencyIsLow) {
  add_fall(1500ms, -0.1);
  LossExplanation& loss = set_answered_trip(0.9, 120ms);
  loss.unit.reset();
  loss.onset_index = bus.get_now() + 1;
  candidate->is_filtered = false;
  add_fall(1s, 0.2);
  EXPECT_EQ(get_position_mw(), 0);
  add_fall(400ms, 0.5);
  EXPECT_GT(get_position_mw(), CutOffContract::promised_share * 60);
}

TEST_F(LossRules, OpensNothingAfterAPause) {
  set_candidate(make_trip_belief(1));
  add_fall(60ms, 1);
  bus.add_sample(onset + count_samples(400ms), -0.4, 1);
  reading.deviation_hz = -0.4;
  add_fall(200ms, 1);
  EXPECT_EQ(select_rule(), std::nullopt);
}

TEST_F(LossRules, OpensTheWholeTripInAVoltageCollapseThatOutlastsAnyFault) {
  set_candidate(make_trip_belief(0)).has_fault = true;
  inputs.has_voltage_collapse = true;
  add_fall(100ms, 1, 0.8);
  add_blocked_samples(560ms, 0.5);
  EXPECT_EQ(select_rule(), std::nullopt);
  add_blocked_samples(560ms, 0.5);
  EXPECT_NEAR(get_position_mw(), 170, 1);
}

TEST_F(LossRules, AllowsForFailedRelaysOnlyAsFarAsTheToleranceHasRoomForFeeders) {
  failed_share = 0.09;
  const auto size_whole_mw = [&](std::uint32_t unit) {
    return size_loss(make_context(), make_trip_belief(unit), LocalRule::whole)->position_mw;
  };
  EXPECT_NEAR(size_whole_mw(0) / 170, 1.06, 0.005);
  EXPECT_NEAR(size_whole_mw(2) / 60, 1.03, 0.005);
}

TEST_F(LossRules, StaysNearASmallerSizeThatIsNotUnlikely) {
  const LossBelief belief{20, {{0.7, 1, onset, {100, 0.5}}, {0.3, 2, onset, {80, 0.5}}}};
  EXPECT_LT(size_loss(make_context(), belief, LocalRule::whole)->position_mw, 1.1 * 80);
}

TEST_F(LossRules, PassesTheReachOfOneSizeOnlyForThePromiseOfALargerOne) {
  const LossBelief belief{20, {{0.6, 2, onset, {70, 0.5}}, {0.4, 1, onset, {100, 0.5}}}};
  const double mw = size_loss(make_context(), belief, LocalRule::share)->position_mw;
  EXPECT_GT(mw, CutOffContract::promised_share * 100);
  EXPECT_LT(mw, 70);
}

TEST_F(LossRules, AddsAFurtherLossToThePosition) {
  add_steady_samples(400ms);
  set_step(make_trip_belief(0), 170, LocalState::standalone);
  add_steady_samples(2s);
  candidate = {make_trip_belief(2)};
  candidate->belief.explanations.front().onset_index = bus.get_now() + 1;
  add_fall(400ms, 0.6);
  EXPECT_NEAR(get_position_mw(), 230, 1);
}

}  // namespace
}  // namespace zomara
