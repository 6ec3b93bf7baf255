#include "relay/estimation/mixture.hpp"

#include <cmath>

#include <gtest/gtest.h>

namespace zomara {
namespace {

TEST(Mixture, IsZeroWhenEmpty) {
  const Mixture mixture;
  EXPECT_EQ(mixture.get_quantile_mw(0.9), 0);
  EXPECT_EQ(mixture.get_probability_below(1), 1);
}

TEST(Mixture, MatchesNormalTail) {
  Mixture mixture;
  mixture.add_component(3, 100, 10);
  EXPECT_NEAR(mixture.get_probability_below(60), 3.1671e-5, 5e-8);
  EXPECT_NEAR(mixture.get_quantile_mw(1e-3), 69.098, 0.1);
}

TEST(Mixture, ImprobableComponentSetsLowerBound) {
  Mixture mixture;
  mixture.add_component(0.998, 170, 1);
  mixture.add_component(0.002, 110, 1);
  mixture.add_component(1, std::nan(""), 1);
  EXPECT_NEAR(mixture.get_quantile_mw(1e-3), 110, 0.1);
  EXPECT_NEAR(mixture.get_mean_mw(), 169.88, 1e-9);
  EXPECT_NEAR(mixture.get_sigma_mw(), std::sqrt(1 + 0.998 * 0.002 * 60 * 60), 1e-9);
}

TEST(Mixture, QuantileInvertsDistributionOfSharpAndWideComponents) {
  Mixture mixture;
  mixture.add_component(0.7, 110, 1);
  mixture.add_component(0.002, 70, 0.7);
  mixture.add_component(0.3, 135, 14, 1.2);
  for (const double probability : {1e-4, 1e-3, 0.003, 0.1, 0.5, 0.8, 0.999}) {
    const double mw = mixture.get_quantile_mw(probability);
    EXPECT_LT(mixture.get_probability_below(mw - 0.1), probability);
    EXPECT_GT(mixture.get_probability_below(mw + 0.1), probability);
  }
  mixture.add_component(10, 20, 1);
  EXPECT_NEAR(mixture.get_quantile_mw(0.5), 20, 0.2);
}

}  // namespace
}  // namespace zomara
