#include "relay/decision/unconditional_cut.hpp"

#include <gtest/gtest.h>

#include "relay/decision/posteriors.hpp"
#include "relay/decision/promise_odds.hpp"

namespace zomara {
namespace {

class UnconditionalCutTest : public testing::Test {
 protected:
  /// The loss is confirmed at the first sample that can.
  bool covers_rank(std::uint32_t rank, Duration elapsed, double shed_share = 0,
                   bool is_connected = false) {
    cut.update_loss(loss.make_policy(first_cut_delay));
    cut.update_loss(loss.make_policy(elapsed, shed_share));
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
  EXPECT_FALSE(covers_rank(33, 200ms));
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

TEST_F(UnconditionalCutTest, PassesItsLowerBoundOnlyOnceConnectedRelaysAreCalibrated) {
  loss = GaussianLoss(110, 13);
  EXPECT_TRUE(covers_rank(36, 120ms, 0.3));
  EXPECT_FALSE(covers_rank(39, 120ms, 0.3));
  EXPECT_FALSE(covers_rank(39, 160ms, 0.7));
  EXPECT_TRUE(covers_rank(39, 180ms, 0.7));
  EXPECT_FALSE(covers_rank(39, 180ms, 0.4));
}

TEST_F(UnconditionalCutTest, AddsNothingToACompletedCut) {
  EXPECT_TRUE(covers_rank(33, 180ms, 0.9));
  EXPECT_FALSE(covers_rank(33, 180ms, 0.95));
}

TEST_F(UnconditionalCutTest, LeavesAnEarlierLossToTheFleetWhileItsCutCanBeInTransit) {
  for (const Duration gap : {400ms, 2000ms}) {
    cut = {};
    loss = GaussianLoss(20, 1);
    cut.record_estimate(start_time + 200ms, loss.estimate);
    loss = GaussianLoss(42, 1);
    loss.estimate.last_onset += gap;
    EXPECT_EQ(covers_rank(8, 40ms), gap > 1s);
  }
}

TEST_F(UnconditionalCutTest, SilentRanksAreUncertainAgainWhenTheTotalGrowsBeforeItsOnset) {
  const auto is_uncertain = [&](Duration elapsed, double shed_share) {
    const ShedPolicy policy = loss.make_policy(elapsed, shed_share);
    cut.update_loss(policy);
    return !cut.get_uncertain_range(policy, 100, start_time + elapsed - 100ms).is_empty();
  };
  EXPECT_TRUE(is_uncertain(40ms, 0));
  EXPECT_FALSE(is_uncertain(500ms, 0.9));
  EXPECT_TRUE(is_uncertain(520ms, 0.4));
}

TEST_F(UnconditionalCutTest, EveryRankThatOpensIsUncertainUntilItsSampleHasSettled) {
  for (const double deficit_mw : {40, 60, 85, 110, 170}) {
    for (const double shed_share : {0.2, 0.56, 0.7}) {
      loss = GaussianLoss(deficit_mw, 0.1 * deficit_mw);
      std::uint32_t rank = 1;
      for (Duration elapsed = first_cut_delay; elapsed <= 260ms; elapsed += sample_period) {
        const std::uint32_t first_rank = rank;
        while (covers_rank(rank, elapsed, shed_share)) {
          ++rank;
        }
        const RankingRange range = cut.get_uncertain_range(loss.make_policy(elapsed + 80ms),
                                                           max_unconditional_share * deficit_mw,
                                                           start_time + elapsed - sample_period);
        EXPECT_TRUE(rank == first_rank ||
                    (make_position(first_rank).preceding_mw >= range.begin_mw &&
                     make_position(rank - 1).preceding_mw < range.end_mw))
            << deficit_mw << " MW at " << elapsed / 1ms << " ms";
        EXPECT_TRUE(elapsed < 260ms || range.is_empty());
      }
      EXPECT_GT(make_position(rank + 1).preceding_mw, 0.6 * deficit_mw);
    }
  }
}

}  // namespace
}  // namespace zomara
