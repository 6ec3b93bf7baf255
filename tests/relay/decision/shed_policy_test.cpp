#include "relay/decision/shed_policy.hpp"

#include <gtest/gtest.h>

#include "relay/decision/posteriors.hpp"

namespace zomara {
namespace {

TEST(ShedPolicy, TargetsNinetySevenPercentOfAKnownLoss) {
  EXPECT_NEAR(GaussianLoss(100, 1).make_policy(40ms).get_top_up_mw(feeder_mw), 97, 0.2);
}

TEST(ShedPolicy, LimitsTheCutByTheLowerBoundOfAnUncertainLoss) {
  // The 0.1% quantile is 3.09 standard deviations below the mean.
  EXPECT_NEAR(GaussianLoss(100, 10).make_policy(0s).get_top_up_mw(feeder_mw), 1.065 * 69.1, 0.3);
}

TEST(ShedPolicy, TargetsAllOfALossThatFeedersCannotResolve) {
  EXPECT_NEAR(GaussianLoss(20, 0.1).make_policy(40ms).get_top_up_mw(feeder_mw), 20, 0.1);
}

TEST(ShedPolicy, ScalesWithTheGrid) {
  const double reference_mw = GaussianLoss(35, 2).make_policy(40ms).get_top_up_mw(feeder_mw);
  for (const float scale : {0.1F, 10.0F}) {
    GaussianLoss loss(35 * scale, 2 * scale);
    loss.header->set_load_mw(scale * loss.header->load_mw());
    EXPECT_NEAR(loss.make_policy(40ms).get_top_up_mw(scale * feeder_mw) / scale, reference_mw, 0.3);
  }
}

}  // namespace
}  // namespace zomara
