#include "relay/decision/disturbance_tracker.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {
namespace {

class DisturbanceTrackerTest : public testing::Test {
 protected:
  DisturbanceTrackerTest() { add_samples(3s); }

  void add_samples(Duration duration, double fall_hz_per_s = 0) {
    for (; duration > 0s; duration -= sample_period) {
      deviation_hz -= fall_hz_per_s * to_seconds(sample_period);
      tracker.add_sample(++index, deviation_hz + 0.001 * random.draw_normal(),
                         voltage_pu + 0.0005 * random.draw_normal());
    }
  }

  DisturbanceTracker tracker{SystemOptions()};
  Random random{1};
  SampleIndex index = 1000;
  double deviation_hz = 0;
  double voltage_pu = 1;
};

TEST_F(DisturbanceTrackerTest, FallAfterAJumpIsAnOnsetForHalfASwing) {
  EXPECT_FALSE(tracker.has_falling_onset());
  add_samples(40ms, 1);
  EXPECT_TRUE(tracker.has_falling_onset());
  add_samples(1s);
  EXPECT_FALSE(tracker.has_falling_onset());
}

TEST_F(DisturbanceTrackerTest, RiseIsAJumpAndNoFallingOnset) {
  const SampleIndex onset_index = index + 1;
  add_samples(40ms, -1);
  EXPECT_EQ(tracker.get_first_jump_index(), onset_index);
  EXPECT_FALSE(tracker.has_falling_onset());
}

TEST_F(DisturbanceTrackerTest, ClearingBelongsToItsFaultAndALaterJumpDoesNot) {
  const SampleIndex fault_index = index + 1;
  voltage_pu = 0.8;
  add_samples(200ms);
  voltage_pu = 1;
  add_samples(2s);
  EXPECT_GT(tracker.get_last_jump_index(), fault_index);
  EXPECT_EQ(tracker.get_first_jump_index(), fault_index);
  voltage_pu = 0.8;
  add_samples(20ms);
  EXPECT_EQ(tracker.get_first_jump_index(), index);
}

TEST_F(DisturbanceTrackerTest, OnlyIdenticalSamplesAreFrozen) {
  EXPECT_FALSE(tracker.is_frozen(index));
  for (int count = 0; count < 4; ++count) {
    tracker.add_sample(++index, 0, 1);
  }
  EXPECT_TRUE(tracker.is_frozen(index));
}

}  // namespace
}  // namespace zomara
