#include <cmath>
#include <map>

#include "relay/node/relay_fixture.hpp"

namespace zomara {
namespace {

using RelayTest = RelayFixture;

TEST_F(RelayTest, SpreadsReportsAndStatusesOverBothConcentrators) {
  restart_relay();
  run_for(3s);
  std::map<NodeId, std::pair<int, int>> counts;
  for (const OutgoingReport& item : reports) {
    ++counts[item.destination].first;
  }
  for (const OutgoingMessage& item : messages) {
    counts[item.destination].second += item.message->has_relay_status() ? 1 : 0;
  }
  ASSERT_EQ(counts.size(), 2);
  for (const auto& item : counts) {
    EXPECT_EQ(item.second, std::pair(75, 5));
  }
}

TEST_F(RelayTest, DiscardsSamplesQueuedDuringPause) {
  const GridTime pause_time = now.grid;
  reports.clear();
  advance_clock(2s);
  frequency_hz = 48.5;
  for (int index = 1; index <= 50; ++index) {
    deliver_sample(pause_time + index * sample_period);
  }
  EXPECT_TRUE(commands.empty());
  EXPECT_TRUE(reports.empty());
  EXPECT_EQ(relay->get_counters().pauses, 1);
  EXPECT_EQ(relay->get_counters().discarded_samples, 50);
}

TEST_F(RelayTest, IgnoresRoundsWhileItDrainsItsQueueAfterAPause) {
  const auto follows_round = [&] {
    wire::Message message;
    message.mutable_incident_summary()->set_sent_ns(to_nanoseconds(now.grid));
    wire::ShedRound& round = *message.mutable_incident_summary()->mutable_round();
    round.set_rank(1);
    round.set_amount_mw(10);
    round.set_issued_ns(to_nanoseconds(now.grid));
    round.set_expiry_ns(to_nanoseconds(now.grid + 100ms));
    deliver_message(message);
    return !commands.empty();
  };
  deliver_message(sign_slice(make_slice(1)));
  advance_clock(2s);
  run_for(sample_period);
  EXPECT_FALSE(follows_round());
  run_for(3 * sample_period);
  EXPECT_TRUE(follows_round());
}

TEST_F(RelayTest, DatesLateSampleByItsOwnTime) {
  const Now sample_time{now.monotonic + sample_period, now.grid + sample_period};
  advance_clock(100ms);
  deliver_sample(sample_time.grid);
  EXPECT_EQ(reports.back().report.monotonic_time, sample_time.monotonic);
}

TEST_F(RelayTest, RepeatsTripCommandOnlyUntilItsExpiry) {
  run_until_trip();
  const GridTime expiry = commands.at(0).expiry;
  run_for(expiry - now.grid);
  EXPECT_GT(commands.size(), 1);
  EXPECT_EQ(commands.back().expiry, expiry);
  commands.clear();
  run_for(2s);
  EXPECT_TRUE(commands.empty());
}

TEST_F(RelayTest, KeepsReportingFiniteValuesWithFailedSensor) {
  frequency_hz = NAN;
  run_for(1s);
  const Report& report = reports.back().report;
  EXPECT_EQ(report.sample_time, now.grid);
  EXPECT_TRUE(std::isfinite(report.frequency_hz + report.sampled_load_mw));
  EXPECT_FLOAT_EQ(report.load_mw, 2);
  EXPECT_TRUE(commands.empty());
}

TEST_F(RelayTest, AnnouncesATripOnlyForAReclosedBreaker) {
  const auto is_announcement = [](const OutgoingMessage& item) {
    return item.message->relay_status().is_reopening();
  };
  for (const std::uint32_t operation_count : {0, 1}) {
    breakers[own_index].operation_count = operation_count;
    restart_relay();
    run_for(1s);
    run_until_trip();
    ASSERT_FALSE(commands.empty());
    EXPECT_EQ(std::ranges::any_of(messages, is_announcement), operation_count > 0);
  }
}

}  // namespace
}  // namespace zomara
