#include "relay/estimation/hypothesis.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

TEST(Hypothesis, ThreeConsecutiveEdgesExcludeTheStepSignature) {
  const StepLaw law{SystemOptions{}};
  const Observation observation{.time = GridTime{} + 9 * sample_period};
  Hypothesis hypothesis;
  const auto loss = std::make_shared<Loss>();
  loss->has_step = true;
  hypothesis.loss = loss;
  hypothesis.event_free_count = 6;

  hypothesis.edge_history = 0b101000000;
  EXPECT_TRUE(hypothesis.has_step_signature(observation, law));
  hypothesis.edge_history = 0b111000000;
  EXPECT_FALSE(hypothesis.has_step_signature(observation, law));
}

}  // namespace
}  // namespace zomara
