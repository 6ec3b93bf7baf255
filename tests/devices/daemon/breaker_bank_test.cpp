#include "devices/daemon/breaker_bank.hpp"

#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

constexpr FeederId feeder{3};

/// Polls a closed breaker for 2 s, and marks its record as saved.
void poll_counter(BreakerBank& bank, GridTime& now, std::uint16_t counter) {
  bank.update_tracker(feeder, [&](BreakerTracker& tracker) {
    for (const GridTime end = now + 2s; now < end;) {
      tracker.add_reading(now += sample_period, {false, counter});
    }
    tracker.mark_saved(tracker.get_record());
  });
}

TEST(BreakerBank, GatewayOnAnotherHostCountsTheOpeningsSinceThePreviousOnesBaseline) {
  for (const auto& [counter_id, expected_count] : {std::pair(7U, 6U), std::pair(8U, 4U)}) {
    const TemporaryDirectory directory;
    GridTime now(1000s);
    wire::BreakerStates response;
    response.add_breakers()->set_feeder(to_index(feeder));
    response.mutable_breakers(0)->set_operation_count(4);

    BreakerBank previous(directory / "previous", {{feeder, 1}});
    previous.update_tracker(feeder, [](BreakerTracker& tracker) { tracker.set_counter_id(7); });
    EXPECT_TRUE(previous.list_counters(now).empty());
    previous.confirm_states(response);
    poll_counter(previous, now, 500);
    *response.add_counters() = previous.list_counters(now).at(0);

    // The breaker opens and recloses twice between the two gateways.
    now += 30s;
    BreakerBank next(directory / "next", {{feeder, 1}});
    next.update_tracker(feeder, [id = counter_id](auto& tracker) { tracker.set_counter_id(id); });
    next.confirm_states(response);
    poll_counter(next, now, 502);
    EXPECT_EQ(next.list_counters(now).at(0).operation_count(), expected_count);
  }
}

TEST(BreakerBank, ReportsAnOpeningThatAFailedDiskHasNotSaved) {
  const TemporaryDirectory directory;
  write_file(directory / "data", "a file in place of the directory");
  GridTime now(1000s);
  BreakerBank bank(directory / "data", {{feeder, 1}});
  bank.confirm_state(feeder, {});
  bank.update_tracker(feeder, [&](BreakerTracker& tracker) {
    for (int index = 0; index < 100; ++index) {
      tracker.add_reading(now += sample_period, {index == 10});
    }
  });
  const std::vector<wire::BreakerCounter> counters = bank.list_counters(now);
  ASSERT_EQ(counters.size(), 1);
  EXPECT_EQ(counters[0].operation_count(), 1);
  EXPECT_FALSE(counters[0].is_open());
}

}  // namespace
}  // namespace zomara
