#include "relay/estimation/fall_measures.hpp"

#include <numbers>

#include <gtest/gtest.h>

#include "support/single_mass.hpp"

namespace zomara {
namespace {

constexpr int jump_count = 3;

template <typename Function>
Trace make_trace(Function make_point) {
  Trace trace;
  for (int index = 0; index < 200; ++index) {
    trace.add_point(index, make_point(index));
  }
  return trace;
}

TEST(FallMeasures, PhaseJumpIsNeitherAFallNorASwing) {
  const Trace trace = make_trace([](int index) {
    return TracePoint{index >= 150 && index < 150 + jump_count ? -2.0F : 0, 1};
  });
  for (SampleIndex index = 140; index < 200; ++index) {
    EXPECT_EQ(measure_fall_hz(trace, index, jump_count), 0) << index;
  }
  EXPECT_EQ(measure_swing_hz(trace, 199, jump_count), 0);
  EXPECT_EQ(measure_floor_hz(trace, 199, jump_count), 0);
  EXPECT_EQ(measure_trough_hz(trace, 100, jump_count), 0);
}

TEST(FallMeasures, NoFallOfASteadyOscillationExceedsItsEarlierSwing) {
  for (const double period_count : {33.0, 50.0, 75.0, 110.0}) {
    const Trace trace = make_trace([&](int index) {
      return TracePoint{
          static_cast<float>(0.1 * std::sin(2 * std::numbers::pi * index / period_count)), 1};
    });
    for (SampleIndex index = 130; index < 200; ++index) {
      EXPECT_LT(measure_fall_hz(trace, index, jump_count),
                min_swing_ratio * measure_swing_hz(trace, index - signature_length, jump_count));
    }
  }
}

TEST(FallMeasures, FindsADipWhoseMiddleIsBlockedAndNoneInAStep) {
  const Trace trace = make_trace([](int index) {
    return index > 100 && index < 112 ? TracePoint()
                                      : TracePoint{0, index == 100 || index == 112 ? 0.8F : 1};
  });
  const VoltageDip dip = find_voltage_dip(trace, 50, jump_count);
  EXPECT_NEAR(dip.depth_pu, 0.2, 1e-6);
  EXPECT_EQ(dip.first, 100);
  EXPECT_NEAR(dip.end, 113, 1);
  const Trace step = make_trace([](int index) { return TracePoint{0, index < 100 ? 1 : 0.9F}; });
  EXPECT_FALSE(find_voltage_dip(step, 50, jump_count).is_fault());
}

TEST(FallMeasures, ImbalanceIncludesTheGovernorsAcrossAGap) {
  for (const double deficit_mw : {-30.0, 0.0, 15.0, 60.0}) {
    SingleMass grid;
    grid.run_for(2s, 0);
    grid.run_for(3s, deficit_mw);
    grid.run_for(100ms, deficit_mw, false);
    grid.run_for(1s, deficit_mw);
    const SampleIndex last = grid.trace.get_newest_index();
    EXPECT_NEAR(measure_imbalance_mw(grid.trace, make_swing_model(), last - 125, last, jump_count),
                deficit_mw, 5);
  }
}

}  // namespace
}  // namespace zomara
