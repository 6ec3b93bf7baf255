#include "model/bound/deficit_bound.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace zomara {
namespace {

double draw_mw() { return *rc::gen::resize(100, rc::gen::inRange(0, 4000)) / 10.0; }

StepEvidence draw_step() {
  return {.size_mw = draw_mw(),
          .tripped_mw = draw_mw(),
          .unmetered_mw = draw_mw(),
          .exposure = *rc::gen::element(FaultExposure::in_or_after, FaultExposure::possible,
                                        FaultExposure::none),
          .suspected_mw = draw_mw(),
          .is_urgent = *rc::gen::arbitrary<bool>()};
}

RC_GTEST_PROP(StepBound, NeverExceedsTheSize, ()) {
  const StepEvidence step = draw_step();
  RC_ASSERT(bound_step_mw(step) >= 0);
  RC_ASSERT(bound_step_mw(step) <= step.size_mw);
}

RC_GTEST_PROP(StepBound, NeverExceedsTheGenerationWhileAFaultIsPossible, ()) {
  const StepEvidence step = draw_step();
  RC_PRE(step.exposure != FaultExposure::none);
  RC_ASSERT(bound_step_mw(step) <= step.tripped_mw + (step.suspected_mw + step.unmetered_mw));
}

RC_GTEST_PROP(StepBound, CountsOnlyProvenTripsAfterAFaultUnlessUrgent, ()) {
  StepEvidence step = draw_step();
  step.exposure = FaultExposure::in_or_after;
  step.is_urgent = false;
  RC_ASSERT(bound_step_mw(step) == std::min(step.size_mw, step.tripped_mw));
}

RC_GTEST_PROP(StepBound, RisesOnlyWithEvidence, ()) {
  StepEvidence step = draw_step();
  step.exposure = FaultExposure::in_or_after;
  double previous_mw = bound_step_mw(step);
  for (const FaultExposure exposure : {FaultExposure::possible, FaultExposure::none}) {
    step.exposure = exposure;
    RC_ASSERT(bound_step_mw(step) >= previous_mw);
    previous_mw = bound_step_mw(step);
  }
  RC_ASSERT(previous_mw == step.size_mw);
}

RC_GTEST_PROP(DeficitBound, IsWithinTheClaimAndTheEvidence, ()) {
  const double claimed_mw = draw_mw();
  const double proven_mw = draw_mw();
  const PowerEstimate swing{draw_mw(), draw_mw() / 10};
  const double mw = bound_deficit_mw(claimed_mw, proven_mw, swing);
  RC_ASSERT(mw <= claimed_mw);
  RC_ASSERT(mw <= std::max(proven_mw, swing.mean_mw));
  RC_ASSERT(mw >= bound_deficit_mw(claimed_mw, proven_mw, std::nullopt));
}

TEST(DeficitBound, CountsTheSwingEquationOnlyBeyondItsError) {
  EXPECT_EQ(bound_deficit_mw(322, 170, std::nullopt), 170);
  EXPECT_EQ(bound_deficit_mw(322, 170, PowerEstimate{200, 30}), 170);
  EXPECT_EQ(bound_deficit_mw(322, 170, PowerEstimate{200, 10}), 200);
}

TEST(DeficitBound, IgnoresTheLossesThatAnOpenLineAdds) {
  EXPECT_EQ(bound_deficit_mw(13, 0, PowerEstimate{6, 1}), 0);
  EXPECT_EQ(bound_deficit_mw(13, 0, PowerEstimate{12, 1}), 12);
}

TEST(DeficitBound, NadirIsAtRiskOnlyIfTheFallPassesTheMinimum) {
  EXPECT_FALSE(is_nadir_at_risk(-0.7, 1, 0.3, -1.2));
  EXPECT_TRUE(is_nadir_at_risk(-0.7, 2, 0.3, -1.2));
  EXPECT_TRUE(is_nadir_at_risk(-1.3, -2, 0.3, -1.2));
}

}  // namespace
}  // namespace zomara
