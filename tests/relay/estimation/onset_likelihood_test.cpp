#include "relay/estimation/onset_likelihood.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

using enum SwingFilter::State;

/// Returns the size after one sample that measures the apparent size plus the slow swing as 120 MW
/// with a standard deviation of 3 MW, for a source whose swing is 20% of its size.
Gaussian infer_size_mw(Gaussian prior_mw) {
  SwingFilter filter;
  for (const SwingFilter::State state : {onset_coupled_mw, onset_slow_mw, onset_fast_mw,
                                         onset_relief_mw, onset_jump_hz, onset_spike_hz}) {
    filter.shift_state(state, Gaussian::from_sigma(0, 30));
  }
  filter.shift_state(onset_mw, prior_mw);
  const OnsetFactor prior = OnsetFactor::from_filter(filter);
  filter.add_effect({{period_mean_hz, 2}}, onset_mw);
  filter.add_effect({{period_mean_hz, 2}}, onset_slow_mw);
  filter.apply_innovation(filter.compute_innovation(Gaussian::from_sigma(120, 3), {0, 1}),
                          SwingFilter::Vector::Zero());
  return OnsetLikelihood(filter, prior)
      .evaluate_shape({{0.2, 0, 0, 0, 0}, {16, 1, 1, 1, 1}})
      .apparent_mw;
}

TEST(OnsetLikelihood, MatchesClosedFormWhateverFilterPrior) {
  for (const Gaussian prior_mw : {Gaussian::from_sigma(50, 40), Gaussian::from_sigma(200, 100)}) {
    const Gaussian size_mw = infer_size_mw(prior_mw);
    EXPECT_NEAR(size_mw.mean, 100, 0.1);
    EXPECT_NEAR(size_mw.get_sigma(), 5 / 1.2, 0.01);
  }
}

}  // namespace
}  // namespace zomara
