#include "relay/decision/fixed_stages.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

TEST(FixedStages, LieBelowTheAdaptiveLimitAndSkipUnsheddableFeeders) {
  const Grid grid = load_grid();
  const SystemOptions options;
  const auto stages = assign_fixed_stages(grid, options);
  double staged_mw = 0;
  for (std::size_t index = 0; index < stages.size(); ++index) {
    if (stages[index]) {
      EXPECT_TRUE(grid.feeders[index].is_sheddable);
      EXPECT_LT(stages[index]->threshold_hz, options.minimum_hz);
      staged_mw += grid.feeders[index].peak_mw;
    }
  }
  EXPECT_GT(staged_mw, 2 * 170);
}

TEST(FixedStages, OpenCheaperFeedersFirst) {
  const Grid grid = load_grid();
  const auto stages = assign_fixed_stages(grid, {});
  for (std::size_t left = 0; left < stages.size(); ++left) {
    for (std::size_t right = 0; right < stages.size(); ++right) {
      if (grid.feeders[left].continuity_price < grid.feeders[right].continuity_price) {
        ASSERT_GE(stages[left].value_or(FixedStage{}).threshold_hz,
                  stages[right].value_or(FixedStage{}).threshold_hz);
      }
    }
  }
}

TEST(FixedStageTimer, IgnoresAPhaseSpikeOfThreeSamples) {
  FixedStageTimer timer(FixedStage{.threshold_hz = 48.7, .delay_s = 0.06});
  for (const double frequency_hz : {48.0, 47.0, 48.0, 50.0, 48.6, 48.6, 48.6}) {
    EXPECT_FALSE(timer.handle_sample({.frequency_hz = frequency_hz}));
  }
  EXPECT_TRUE(timer.handle_sample({.frequency_hz = 48.6}));
}

TEST(FixedStageTimer, IgnoresAFallThatIsFasterThanAnyGridCanFall) {
  FixedStageTimer timer(FixedStage{.threshold_hz = 48.7, .delay_s = 0.06});
  timer.handle_sample({.frequency_hz = 50});
  for (int count = 0; count < 8; ++count) {
    EXPECT_FALSE(timer.handle_sample({.frequency_hz = 48}));
  }
  EXPECT_TRUE(timer.handle_sample({.frequency_hz = 48}));
}

TEST(FixedStageTimer, PausesWhileTheReadingIsJustAboveItsThreshold) {
  FixedStageTimer timer(FixedStage{.threshold_hz = 48.7, .delay_s = 0.06});
  for (const double frequency_hz : {48.68, 48.68, 48.68, 48.74, 48.74}) {
    EXPECT_FALSE(timer.handle_sample({.frequency_hz = frequency_hz}));
  }
  EXPECT_TRUE(timer.handle_sample({.frequency_hz = 48.68}));
}

}  // namespace
}  // namespace zomara
