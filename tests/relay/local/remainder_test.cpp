#include "relay/local/remainder.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace zomara {
namespace {

LossBelief make_unit_belief(double mw, double surplus_mw) {
  return {20, {{.probability = 1, .unit = 0, .size = {mw, 0.5}, .surplus = {surplus_mw, 2}}}};
}

TEST(LossBelief, QuantileInvertsAMixtureOfSharpAndWideExplanations) {
  const LossBelief belief{
      0, {{.probability = 0.9, .size = {170, 1}}, {.probability = 0.1, .size = {50, 10}}}};
  EXPECT_NEAR(belief.compute_quantile_mw(0.05), 50, 0.1);
  EXPECT_NEAR(belief.compute_quantile_mw(0.55), 170, 0.1);
  EXPECT_NEAR(belief.compute_probability_below(60), 0.08413, 1e-5);
  EXPECT_EQ(LossBelief().compute_quantile_mw(0.5), 0);
}

TEST(Remainder, IsTheMeasurementIfNothingExplainsTheLoss) {
  EXPECT_DOUBLE_EQ(estimate_remainder_mw({}, {{60, 3}, 0, {25}, 0.02}), 25);
}

TEST(Remainder, OmitsTheImbalanceThatAnExactShedLeaves) {
  EXPECT_NEAR(estimate_remainder_mw(make_unit_belief(100, -7), {{100, 2}, 100, {7}, 0.02}), 0, 0.5);
}

TEST(Remainder, FollowsAMeasurementThatContradictsEveryExplanation) {
  EXPECT_NEAR(estimate_remainder_mw(make_unit_belief(100, 0), {{100, 2}, 100, {40}, 0.02}), 40,
              0.5);
}

TEST(Remainder, TrustsAMeasurementLessInASwing) {
  const LossBelief belief = make_unit_belief(100, 0);
  EXPECT_GT(estimate_remainder_mw(belief, {{100, 3}, 100, {25, 0}, 0.02}), 20);
  EXPECT_LT(estimate_remainder_mw(belief, {{100, 3}, 100, {25, 15}, 0.02}), 3);
}

TEST(Remainder, AllowsForAShortfallOfOpenings) {
  const LossBelief belief = make_unit_belief(100, 0);
  EXPECT_LT(estimate_remainder_mw(belief, {{100, 2}, 100, {12}, 0.02, 0}), 3.5);
  EXPECT_GT(estimate_remainder_mw(belief, {{100, 2}, 100, {12}, 0.02, 0.1}), 6);
}

RC_GTEST_PROP(Remainder, LiesBetweenTheExpectedAndTheMeasuredOne, ()) {
  const double loss_mw = *rc::gen::inRange(20, 200);
  const double opened_mw = *rc::gen::inRange(0, 220);
  const double measured_mw = *rc::gen::inRange(-100, 200);
  const double mw = estimate_remainder_mw(make_unit_belief(loss_mw, 0),
                                          {{opened_mw, 3}, loss_mw, {measured_mw}, 0.02});
  RC_ASSERT(mw >= std::min(loss_mw - opened_mw, measured_mw) - 1e-9);
  RC_ASSERT(mw <= std::max(loss_mw - opened_mw, measured_mw) + 1e-9);
}

}  // namespace
}  // namespace zomara
