#include "protection/late_opening.hpp"

#include <gtest/gtest.h>

#include "protection/posteriors.hpp"

namespace zomara {
namespace {

std::optional<Duration> find_opening_time(GaussianLoss loss, std::uint32_t rank,
                                          double shed_share = 0.97,
                                          const Mixture* first_loss_mw = nullptr) {
  for (Duration elapsed = 40ms; elapsed < 10s; elapsed += 100ms) {
    if (is_late_opening_due(loss.make_policy(elapsed, shed_share), make_position(rank),
                            first_loss_mw != nullptr ? *first_loss_mw : loss.estimate.total_mw)) {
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

TEST(LateOpening, AddsNothingToACutThatIsNearItsLimit) {
  EXPECT_FALSE(find_opening_time({100, 10}, 24, 1.06));
}

TEST(LateOpening, AppliesToTheFirstLossAndNotToASum) {
  GaussianLoss losses(48, 1);
  losses.estimate.last_onset += 500ms;
  const GaussianLoss small_loss(28, 1);
  const GaussianLoss large_loss(41, 1);
  EXPECT_FALSE(find_opening_time(losses, 4, 0.97, &small_loss.estimate.total_mw));
  EXPECT_TRUE(find_opening_time(losses, 4, 0.97, &large_loss.estimate.total_mw));
}

}  // namespace
}  // namespace zomara
