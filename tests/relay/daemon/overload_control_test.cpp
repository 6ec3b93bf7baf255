#include "relay/daemon/overload_control.hpp"

#include <set>

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr GridTime start_time{100s};

TEST(OverloadControl, RelayBatchesOnlyForAWhileAfterTheHostLags) {
  OverloadControl control(0);
  control.record_lag(start_time, OverloadControl::batching_lag);
  EXPECT_EQ(control.get_batch_end(start_time, false, false), start_time);
  control.record_lag(start_time, 100ms);
  const GridTime batch_end = control.get_batch_end(start_time, false, false);
  EXPECT_EQ(batch_end, start_time + (OverloadControl::batch_size - 1) * sample_period);
  EXPECT_EQ(control.get_batch_end(batch_end, false, false), batch_end);
  const GridTime later_time = start_time + OverloadControl::batching_duration;
  EXPECT_EQ(control.get_batch_end(later_time, false, false), later_time);
}

TEST(OverloadControl, UrgentRelayReadsAtMostPairs) {
  OverloadControl control(0);
  for (const Duration lag : {0ms, 100ms}) {
    control.record_lag(start_time, lag);
    EXPECT_EQ(control.get_batch_end(start_time, true, false), start_time);
    const GridTime pair_end = start_time + sample_period;
    EXPECT_EQ(control.get_batch_end(start_time, true, true), pair_end);
    EXPECT_EQ(control.get_batch_end(pair_end, true, true), pair_end);
  }
}

TEST(OverloadControl, RelaysEndTheirBatchesInTurn) {
  std::set<GridTime> batch_ends;
  for (std::uint32_t phase = 0; phase < OverloadControl::batch_size; ++phase) {
    OverloadControl control(phase);
    control.record_lag(start_time, 100ms);
    batch_ends.insert(control.get_batch_end(start_time, false, false));
  }
  EXPECT_EQ(batch_ends.size(), OverloadControl::batch_size);
}

}  // namespace
}  // namespace zomara
