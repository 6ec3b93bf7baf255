#include "relay/local/loss_tracker.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr SampleIndex gap_index = 1000;
constexpr int gap_count = 15;

/// Returns the jump for which the tracker first starts a filter. Frequency steps at `step_index`.
std::optional<SampleIndex> find_filtered_jump(SampleIndex step_index) {
  BusMonitor bus({});
  LossTracker tracker;
  try {
    for (SampleIndex index = gap_index - 200; index < gap_index + 200; ++index) {
      if (index < gap_index || index >= gap_index + gap_count) {
        bus.add_sample(index, index < step_index ? 0 : -0.1, 1);
        tracker.add_sample(bus, to_sample_index(distant_past));
        tracker.update_candidate(bus, [](SampleIndex jump) -> LossPrior { throw jump; });
      }
    }
  } catch (const SampleIndex& jump_index) {
    return jump_index;
  }
  return std::nullopt;
}

TEST(LossTracker, FiltersNoJumpThatMissedSamplesHide) {
  EXPECT_EQ(find_filtered_jump(gap_index + 5), std::nullopt);
}

TEST(LossTracker, FiltersTheFirstJumpThatARuleMaySizeAfterMissedSamples) {
  constexpr SampleIndex step_index = gap_index + gap_count + ShedSchedule::max_fault_count;
  EXPECT_EQ(find_filtered_jump(step_index), step_index);
}

}  // namespace
}  // namespace zomara
