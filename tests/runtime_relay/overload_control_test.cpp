#include "runtime_relay/overload_control.hpp"

#include <set>

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr GridTime start_time{100s};

int count_reports_in_one_second(Duration lag) {
  OverloadControl control(0);
  int count = 0;
  for (GridTime time = start_time; time < start_time + 1s; time += sample_period) {
    control.record_wake(time + lag, lag);
    count += control.admit_report(time) ? 1 : 0;
  }
  return count;
}

TEST(OverloadControl, LateRelayReportsLessButNeverFallsSilent) {
  EXPECT_EQ(count_reports_in_one_second(OverloadControl::throttling_lag), 50);
  EXPECT_EQ(count_reports_in_one_second(100ms), 10);
}

TEST(OverloadControl, OnlyLateRelaysThatCannotTripDeferSamplesAndTheyTakeTurns) {
  std::set<int> deferred_counts;
  for (std::uint32_t phase = 0; phase < OverloadControl::batch_size; ++phase) {
    OverloadControl control(phase);
    control.record_wake(start_time, OverloadControl::batching_lag);
    EXPECT_EQ(control.get_deferred_count(start_time, false), 0);
    control.record_wake(start_time, 100ms);
    EXPECT_EQ(control.get_deferred_count(start_time, true), 0);
    EXPECT_EQ(control.get_deferred_count(start_time + OverloadControl::batching_duration, false),
              0);
    deferred_counts.insert(control.get_deferred_count(start_time, false));
  }
  EXPECT_EQ(deferred_counts.size(), OverloadControl::batch_size);
  EXPECT_EQ(*deferred_counts.rbegin(), OverloadControl::batch_size - 1);
}

}  // namespace
}  // namespace zomara
