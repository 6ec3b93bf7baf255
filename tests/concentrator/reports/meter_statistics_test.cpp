#include "concentrator/reports/meter_statistics.hpp"

#include "concentrator/reports/concentrator_fixture.hpp"

namespace zomara {
namespace {

class MeterStatisticsTest : public ConcentratorFixture {
 protected:
  wire::Message make_reading(bool is_online, float output_mw) const {
    wire::Message message;
    wire::MeterReading& reading = *message.mutable_meter_reading();
    reading.set_sample_index(now.grid.time_since_epoch() / sample_period);
    reading.set_is_online(is_online);
    reading.add_output_mw(output_mw);
    reading.add_output_mvar(-1);
    return message;
  }
};

TEST_F(MeterStatisticsTest, SummarizesValidReadingsAndCountsRejectedOnes) {
  run_for(100ms);
  const std::int64_t interval_index = now.grid.time_since_epoch() / 1s;
  concentrator.handle_message(now, {Role::meter, 2}, make_reading(true, 50), outbox);
  concentrator.handle_message(now, {Role::meter, 2}, make_reading(false, 20), outbox);
  concentrator.handle_message(now, {Role::meter, 3}, make_reading(true, NAN), outbox);
  concentrator.handle_message(now, {Role::meter, 2}, make_reading(true, 1e6), outbox);
  concentrator.handle_message(now, {Role::meter, 14}, make_reading(true, 1), outbox);
  concentrator.handle_message(now, {Role::relay, 2}, make_reading(true, 1), outbox);
  run_for(3s);
  const std::vector<wire::Message> messages = list_sent(leader, wire::Message::kMeterSummary);
  ASSERT_EQ(messages.size(), 1);
  const wire::MeterSummary& summary = messages[0].meter_summary();
  EXPECT_EQ(summary.interval_index(), interval_index);
  ASSERT_EQ(summary.ranges_size(), 1);
  const wire::MeterRange& range = summary.ranges(0);
  EXPECT_EQ(range.unit(), 2);
  EXPECT_TRUE(range.was_online() && range.was_offline());
  EXPECT_EQ(std::pair(range.min_mw(), range.max_mw()), std::pair(20.F, 50.F));
  const auto counters =
      list_sent(leader, wire::Message::kNodeCounters).back().node_counters().counters();
  EXPECT_EQ(counters.at("meter_readings_accepted"), 3);
  EXPECT_EQ(counters.at("meter_readings_rejected"), 2);
  EXPECT_EQ(counters.at("messages_rejected"), 3);
}

TEST_F(MeterStatisticsTest, LargestGridFitsInDatagrams) {
  MeterStatistics statistics(max_unit_count);
  statistics.send_summary(now.grid, std::array{leader}, outbox);
  for (std::size_t unit = 0; unit < max_unit_count; ++unit) {
    for (const bool is_online : {true, false}) {
      statistics.add_reading(to_id<UnitId>(unit), make_reading(is_online, 1).meter_reading());
    }
  }
  statistics.send_summary(now.grid + 1s, std::array{leader}, outbox);
  std::size_t range_count = 0;
  for (const wire::Message& message : list_sent(leader, wire::Message::kMeterSummary)) {
    range_count += message.meter_summary().ranges_size();
  }
  EXPECT_EQ(range_count, max_unit_count);
}

}  // namespace
}  // namespace zomara
