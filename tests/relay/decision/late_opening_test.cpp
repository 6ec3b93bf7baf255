#include "relay/decision/late_opening.hpp"

#include <gtest/gtest.h>

#include "relay/decision/posteriors.hpp"

namespace zomara {
namespace {

std::optional<Duration> find_opening_time(GaussianLoss loss, std::uint32_t rank,
                                          double shed_share = 0.97, LateOpening opening = {}) {
  for (Duration elapsed = 40ms; elapsed < 10s; elapsed += 100ms) {
    const ShedPolicy policy = loss.make_policy(elapsed, shed_share);
    opening.update_loss(policy);
    if (opening.is_due(policy, make_position(rank))) {
      return elapsed;
    }
  }
  return std::nullopt;
}

TEST(LateOpening, GivesAdjacentRanksSeparateSlots) {
  EXPECT_EQ(find_opening_time({100, 10}, 24), 740ms);
  EXPECT_EQ(find_opening_time({100, 10}, 25), 840ms);
}

TEST(LateOpening, OpensAnUncertainRankLastButWithinTwoSeconds) {
  EXPECT_EQ(find_opening_time({100, 8}, 35), 1440ms);
  EXPECT_EQ(find_opening_time({100, 5}, 35), 1840ms);
}

TEST(LateOpening, NeverOpensARankThatIsMoreProbablyBeyondTheCut) {
  EXPECT_FALSE(find_opening_time({100, 10}, 42));
}

TEST(LateOpening, AddsToACutNearItsLimitOnlyLastAndNeverPassesTheLimit) {
  EXPECT_EQ(find_opening_time({100, 10}, 24, 1.06), 1540ms);
  EXPECT_FALSE(find_opening_time({100, 10}, 24, 1.075));
}

TEST(LateOpening, AppliesToTheFirstLossAndNotToASum) {
  for (const double first_loss_mw : {28, 41}) {
    LateOpening opening;
    opening.update_loss(GaussianLoss(first_loss_mw, 1).make_policy(440ms));
    // The total grows before the estimate has the further onset.
    GaussianLoss losses(48, 1);
    opening.update_loss(losses.make_policy(540ms));
    losses.estimate.last_onset += 500ms;
    EXPECT_EQ(find_opening_time(losses, 4, 0.97, opening),
              first_loss_mw > 40 ? std::optional<Duration>(640ms) : std::nullopt);
  }
}

}  // namespace
}  // namespace zomara
