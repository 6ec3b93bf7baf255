#include "concentrator/facts/delay_tracker.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr std::size_t source_count = 1000;

/// In each sample, `slow_count` sources take 100 ms and the others 30 ms. The first slow one moves
/// by `stride`.
DelayTracker track_delays(std::size_t slow_count, std::size_t stride) {
  DelayTracker tracker(source_count);
  for (std::size_t sample = 0; sample < 250; ++sample) {
    tracker.decay_delays();
    std::size_t late_count = 0;
    for (std::size_t order = 0; order < source_count; ++order) {
      tracker.add_delay((order + sample * stride) % source_count,
                        order + slow_count < source_count ? 30ms : 100ms, late_count);
    }
  }
  return tracker;
}

TEST(DelayTracker, DoesNotWaitForAFewSourcesThatStall) {
  const DelayTracker tracker = track_delays(10, 10);
  EXPECT_LT(tracker.get_wait(), 40ms);
  EXPECT_EQ(tracker.get_latency(), 100ms);
}

TEST(DelayTracker, UsualDelayCoversManySlowSourcesButNotOneStall) {
  EXPECT_GT(track_delays(400, 50).get_usual_delay(), 95ms);
  DelayTracker tracker = track_delays(0, 0);
  std::size_t late_count = 0;
  for (std::size_t source = 0; source < source_count; ++source) {
    tracker.add_delay(source, 100ms, late_count);
  }
  tracker.decay_delays();
  EXPECT_GT(tracker.get_wait(), 95ms);
  EXPECT_GE(tracker.get_usual_delay(), 29ms);
  EXPECT_LT(tracker.get_usual_delay(), 32ms);
}

TEST(DelayTracker, WaitsForManyThatStallAndForOneThatIsAlwaysSlow) {
  EXPECT_EQ(track_delays(50, 50).get_wait(), 100ms);
  EXPECT_GT(track_delays(1, 0).get_wait(), 95ms);
}

}  // namespace
}  // namespace zomara
