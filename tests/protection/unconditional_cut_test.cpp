#include "protection/unconditional_cut.hpp"

#include <gtest/gtest.h>

#include "protection/posteriors.hpp"

namespace zomara {
namespace {

class UnconditionalCutTest : public testing::Test {
 protected:
  /// The loss is confirmed at the first sample that can.
  bool covers_rank(std::uint32_t rank, Duration elapsed, double shed_share = 0,
                   bool is_connected = false) {
    cut.update_loss(loss.make_policy(first_cut_delay));
    return cut.covers_position(loss.make_policy(elapsed, shed_share), make_position(rank),
                               is_connected);
  }

  GaussianLoss loss{110, 1};
  UnconditionalCut cut;
};

TEST_F(UnconditionalCutTest, CoversThePromisedShareOnlyInsideTheWindow) {
  EXPECT_TRUE(covers_rank(33, 40ms));
  EXPECT_FALSE(covers_rank(36, 40ms));
  EXPECT_TRUE(covers_rank(33, 120ms));
  EXPECT_FALSE(covers_rank(33, 140ms));
}

TEST_F(UnconditionalCutTest, CoversNothingInASmallLoss) {
  loss = GaussianLoss(18, 1);
  EXPECT_FALSE(covers_rank(1, 40ms));
}

TEST_F(UnconditionalCutTest, CoversAPossibleLargerLossAtTheEndOfTheWindow) {
  loss.estimate.total_mw.add_component(0.05, 150, 8);
  EXPECT_FALSE(covers_rank(45, 100ms));
  EXPECT_TRUE(covers_rank(45, 120ms, 0.2));
  EXPECT_FALSE(covers_rank(45, 120ms, 0.2, true));
}

TEST_F(UnconditionalCutTest, EveryCoveredRankIsUncertainUntilItsSampleHasSettled) {
  for (const double deficit_mw : {40, 60, 110, 170}) {
    loss = GaussianLoss(deficit_mw, 0.1 * deficit_mw);
    for (std::uint32_t rank = 1; covers_rank(rank, 120ms, 0.3); ++rank) {
      const RankingRange range =
          cut.get_uncertain_range(loss.make_policy(200ms), deficit_mw, start_time + 100ms);
      EXPECT_GE(make_position(rank).preceding_mw, range.begin_mw);
      EXPECT_LT(make_position(rank).preceding_mw, range.end_mw);
    }
    EXPECT_TRUE(covers_rank(1, 120ms, 0.3));
    EXPECT_EQ(
        cut.get_uncertain_range(loss.make_policy(340ms), deficit_mw, start_time + 240ms).end_mw, 0);
  }
}

}  // namespace
}  // namespace zomara
