#include "model/trace/trace.hpp"

#include <gmock/gmock.h>

#include "common/core/random.hpp"
#include "model/trace/jump_detector.hpp"

namespace zomara {
namespace {

TEST(Trace, GapsAndOverwrittenSamplesAreInvalid) {
  Trace trace;
  for (SampleIndex index = 0; index < Trace::capacity; ++index) {
    trace.add_point(index, {1, 1});
  }
  trace.add_point(Trace::capacity + 5, {2, 1});
  EXPECT_FALSE(trace.get_point(5).is_valid());
  EXPECT_TRUE(trace.get_point(6).is_valid());
  EXPECT_FALSE(trace.find_median(&TracePoint::deviation_hz, Trace::capacity, Trace::capacity + 4));
  EXPECT_FALSE(trace.get_point(Trace::capacity + 6).is_valid());
}

TEST(Trace, RateOfFallIgnoresAPhaseJumpAndAMissingSample) {
  Trace trace;
  for (int index = 0; index <= 30; ++index) {
    if (index != 5) {
      trace.add_point(index, {-0.02F * index - (index >= 14 && index < 17 ? 1 : 0), 1});
    }
  }
  EXPECT_NEAR(trace.find_fall_hz_per_s(0, 30).value(), 1, 1e-4);
  EXPECT_FALSE(trace.find_fall_hz_per_s(20, 60));
}

TEST(JumpDetector, MeasuresNoiseAndReportsAStepOnce) {
  for (const double noise : {0.001, 0.01}) {
    Random random(1);
    JumpDetector detector(3);
    std::vector<int> jump_indexes;
    for (int index = 0; index < 1500; ++index) {
      const double deviation_hz = noise * (random.draw_normal() - (index < 500 ? 0 : 20));
      const double voltage_pu = 1 + noise * (random.draw_normal() - (index < 1000 ? 0 : 20));
      if (detector.add_sample(deviation_hz - 1e-4 * index, voltage_pu)) {
        jump_indexes.push_back(index);
      }
    }
    EXPECT_THAT(jump_indexes, testing::ElementsAre(500, 1000));
    EXPECT_NEAR(detector.get_frequency_sigma_hz(), noise, noise / 2);
  }
}

TEST(JumpDetector, StepOfARoundedReadingIsNoJump) {
  JumpDetector detector(3);
  for (int index = 0; index < 1000; ++index) {
    ASSERT_FALSE(detector.add_sample(index / 300 % 2 == 0 ? 0 : -0.01, 1)) << index;
  }
  EXPECT_TRUE(detector.add_sample(-0.04, 1));
}

}  // namespace
}  // namespace zomara
