#include "common/runtime/periodic_timer.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

Now make_now(Duration time) { return {MonotonicTime(time), GridTime(time + 1003ms)}; }

TEST(PeriodicTimer, AlignsToTheSampleClockAndSkipsMissedPeriods) {
  PeriodicTimer timer(20ms);
  EXPECT_TRUE(timer.consume_expiry(make_now(0ms)));
  EXPECT_FALSE(timer.consume_expiry(make_now(16ms)));
  EXPECT_TRUE(timer.consume_expiry(make_now(17ms)));
  EXPECT_TRUE(timer.consume_expiry(make_now(10s)));
  EXPECT_FALSE(timer.consume_expiry(make_now(10s)));
}

}  // namespace
}  // namespace zomara
