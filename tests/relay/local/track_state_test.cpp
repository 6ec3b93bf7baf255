#include "relay/local/track_state.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr int first = 0;
constexpr int second = TrackState::step_spread;

/// Two independent unknowns with variances of 9 and 16, and a measurement of their sum.
class MeasuredSum : public testing::Test {
 protected:
  MeasuredSum() {
    state.reset_unknown(first, 3);
    state.reset_unknown(second, 4);
  }

  TrackState state;
  TrackState::Vector loadings = TrackState::Vector::Unit(first) + TrackState::Vector::Unit(second);
};

TEST_F(MeasuredSum, SharesTheErrorByTheVariances) {
  state.add_measurement(state.compute_covariances(loadings), 50, 1.0F / 25);
  EXPECT_FLOAT_EQ(state.get_mean(first), 18);
  EXPECT_FLOAT_EQ(state.get_mean(second), 32);
  EXPECT_FLOAT_EQ(state.get_variance(first), 9 - 81.0F / 25);
  EXPECT_FLOAT_EQ(state.get_covariance(first, second), -144.0F / 25);
}

TEST_F(MeasuredSum, ExplainsTheErrorByAStepAndLearnsNothingElse) {
  state.add_step(second, state.compute_covariances(loadings), 50, 25, 1);
  EXPECT_EQ(state.get_mean(first), 0);
  EXPECT_EQ(state.get_variance(first), 9);
  EXPECT_EQ(loadings.dot(state.get_mean()), 50);
  EXPECT_EQ(loadings.dot(state.compute_covariances(loadings)), 0);
}

TEST_F(MeasuredSum, AddsOneUnknownToAnother) {
  state.add_mean(second, 1);
  state.add_unknown(first, second, 2);
  EXPECT_EQ(state.get_mean(first), 2);
  EXPECT_EQ(state.get_variance(first), 9 + 4 * 16);
  EXPECT_EQ(state.get_covariance(first, second), 32);
  EXPECT_EQ(state.get_covariance(second, first), 32);
}

}  // namespace
}  // namespace zomara
