#include "devices/daemon/sample_publisher.hpp"

#include <deque>

#include <gtest/gtest.h>

#include "common/bus/subscriber.hpp"
#include "common/input/files.hpp"
#include "support/temporary_directory.hpp"
#include "support/wait_until.hpp"

namespace zomara {
namespace {

/// Two feeders of one substation, each on its own stream.
struct SamplePublisherTest : testing::Test {
  SamplePublisherTest() {
    for (const FeederId feeder : feeders) {
      publisher.add_stream({feeder}, now);
      bank.confirm_state(feeder, {});
      relays.emplace_back(NodeConfig{.self = {to_node(feeder)},
                                     .runtime_directory = directory / "bus",
                                     .substation_feeders = feeders});
    }
  }

  /// Publishes a sample of the first stream alone, and polls the breakers of `polled_feeders`.
  void advance_sample(const std::vector<FeederId>& polled_feeders, bool is_open = false) {
    now += sample_period;
    for (const FeederId feeder : polled_feeders) {
      bank.update_tracker(feeder,
                          [&](BreakerTracker& tracker) { tracker.add_reading(now, {is_open}); });
    }
    publisher.publish_sample(0, {now, {{49.5, 1, 2}}}, now);
    publisher.fill_missing_samples(now);
    publisher.announce_samples();
  }

  TemporaryDirectory directory;
  GridTime now{1000s};
  std::vector<FeederId> feeders = {FeederId{0}, FeederId{1}};
  std::map<FeederId, double> peak_loads_mw = {{feeders[0], 0}, {feeders[1], 0}};
  std::shared_ptr<BusLayout> layout = map_bus_layout(directory / "bus");
  BreakerBank bank{directory / "data", peak_loads_mw};
  SamplePublisher publisher{*layout, bank};
  std::deque<BusSubscriber> relays;
};

TEST_F(SamplePublisherTest, LostStreamBlocksOnlyItsOwnRelay) {
  for (int count = 0; count < 30; ++count) {
    advance_sample(feeders);
    const Sample sample = relays[0].read_sample(now).value();
    EXPECT_EQ(sample.time, now);
    EXPECT_EQ(sample.frequency_hz, 49.5);
  }
  int invalid_count = 0;
  for (int count = 0; count < 30; ++count) {
    advance_sample(feeders);
    while (const std::optional<Sample> sample = relays[1].read_sample(now)) {
      EXPECT_TRUE(std::isnan(sample->frequency_hz) && std::isnan(sample->voltage_pu));
      EXPECT_EQ(sample->unknown_breakers, 0);
      ++invalid_count;
    }
    EXPECT_EQ(relays[1].get_lag(std::chrono::steady_clock::now()), 0s);
  }
  EXPECT_EQ(invalid_count, 30);
  EXPECT_EQ(relays[1].get_last_read_time(), now);
  std::optional<Sample> sample;
  for (int count = 0; count < 4; ++count) {
    publisher.publish_sample(1, {now - 40ms, {{49.6, 1, 2}}}, now);
    advance_sample(feeders);
    sample = relays[1].read_sample(now);
  }
  EXPECT_NEAR(sample.value().frequency_hz, 49.6, 1e-4);
}

TEST_F(SamplePublisherTest, UnreachableBreakerIsUnknownAndBlocksItsRelay) {
  advance_sample({feeders[1]});
  const Sample sample = relays[0].read_sample(now).value();
  EXPECT_TRUE(std::isnan(sample.frequency_hz));
  EXPECT_EQ(sample.unknown_breakers & 1, 1);
}

TEST_F(SamplePublisherTest, UncommandedOpeningIsUnexplainedInEveryLaterSample) {
  advance_sample(feeders);
  advance_sample(feeders, true);
  for (int count = 0; count < 100; ++count) {
    advance_sample(feeders, true);
  }
  const Sample sample = relays[0].read_sample(now).value();
  EXPECT_EQ(sample.breakers[0], (BreakerState{1, true}));
  EXPECT_EQ(sample.unexplained_openings & 1, 1);
  EXPECT_EQ(sample.untimed_openings & 1, 0);
}

TEST_F(SamplePublisherTest, OpeningIsUnsavedUntilTheDiskRecovers) {
  write_file(directory / "data", "a file in place of the directory");
  advance_sample(feeders, true);
  ASSERT_TRUE(wait_until([&] { return !bank.get_disk_error().empty(); }));
  EXPECT_EQ(relays[0].read_sample(now).value().unsaved_counters & 1, 1);
  std::filesystem::remove(directory / "data");
  ASSERT_TRUE(wait_until([&] { return bank.get_disk_error().empty(); }));
  advance_sample(feeders, true);
  EXPECT_EQ(relays[0].read_sample(now).value().unsaved_counters & 1, 0);
  EXPECT_EQ(BreakerBank(directory / "data", peak_loads_mw)
                .get_tracker(feeders[0])
                .get_record()
                .movement_count,
            1);
}

TEST_F(SamplePublisherTest, SuccessorWithAnEmptyDiskContinuesOnlyRecentCounts) {
  ASSERT_TRUE(wait_until([&] {
    advance_sample(feeders, true);
    return layout->read_reading(feeders[0], now).value().breaker ==
           (pack_breaker({1, true}) | unexplained_opening_flag | untimed_opening_flag |
            unobserved_breaker_flag);
  }));
  BreakerBank successor(directory / "empty", peak_loads_mw);
  inherit_breaker_states(*layout, now + 1s, successor);
  EXPECT_EQ(successor.list_unconfirmed_feeders(), feeders);
  now += 3 * sample_period;
  inherit_breaker_states(*layout, now, successor);
  successor.update_tracker(feeders[0],
                           [&](BreakerTracker& tracker) { tracker.add_reading(now, {true}); });
  EXPECT_EQ(successor.get_tracker(feeders[0]).get_status(now, now), (BreakerStatus{{1, true}}));
  EXPECT_TRUE(successor.get_tracker(feeders[0]).get_record().is_unobserved);
}

TEST_F(SamplePublisherTest, SuccessorKeepsCountsThatCannotBeSaved) {
  write_file(directory / "data", "a file in place of the directory");
  for (int index = 0; index < 50; ++index) {
    advance_sample(feeders, index == 0);
  }
  BreakerBank successor(directory / "data", peak_loads_mw);
  inherit_breaker_states(*layout, now, successor);
  EXPECT_EQ(successor.get_tracker(feeders[0]).get_record().movement_count, 2);
  EXPECT_FALSE(successor.get_tracker(feeders[0]).get_status(now, now).is_saved);
}

TEST_F(SamplePublisherTest, OutageMakesAnOpenBreakerUnobservedAndAFailoverOnlyWithoutACounter) {
  advance_sample(feeders);
  advance_sample(feeders, true);
  EXPECT_EQ(relays[0].read_sample(now).value().unobserved_breakers, 0);
  BreakerBank successor(directory / "empty", peak_loads_mw);
  inherit_breaker_states(*layout, now, successor);
  for (const auto counter : {std::optional<std::uint16_t>(), std::optional<std::uint16_t>(1)}) {
    BreakerTracker tracker = successor.get_tracker(feeders[0]);
    tracker.add_reading(now + 100ms, {true, counter});
    EXPECT_EQ(tracker.get_record().is_unobserved, !counter);
  }
  now += 1s;
  advance_sample(feeders, true);
  EXPECT_EQ(relays[0].read_sample(now).value().unobserved_breakers & 1, 1);
}

}  // namespace
}  // namespace zomara
