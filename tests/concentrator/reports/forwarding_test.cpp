#include <set>

#include "concentrator/reports/concentrator_fixture.hpp"
#include "concentrator/reports/model_cache.hpp"
#include "support/synthetic_model.hpp"
#include "support/table_rows.hpp"

namespace zomara {
namespace {

constexpr NodeId first_relay{Role::relay, 0};

class ForwardingTest : public ConcentratorFixture {
 protected:
  /// Delivers the first `row_count` feeders' rows.
  void deliver_slice(std::uint64_t version, const std::string& model_hash = "",
                     NodeId sender = leader) {
    wire::TableSlice slice;
    slice.mutable_header()->set_version(version);
    slice.set_model_hash(model_hash);
    for (std::uint32_t feeder = 0; feeder < row_count; ++feeder) {
      wire::TableRow& row = *slice.add_rows();
      row.set_feeder(feeder);
      row.set_echo_boot_id(to_index(boot_id));
    }
    wire::Message message;
    message.mutable_table_slice()->set_slice(slice.SerializeAsString());
    concentrator.handle_message(now, sender, message, outbox);
  }

  void deliver_record(std::uint32_t feeder, std::uint32_t reporter) {
    wire::Message message;
    wire::LogRecord& record = *message.mutable_log_append()->add_records();
    record.set_feeder(feeder);
    record.set_reporter(reporter);
    record.set_operation_count(1);
    concentrator.handle_message(now, {Role::relay, reporter}, message, outbox);
  }

  int count_forwarded_records() const {
    int count = 0;
    for (const wire::Message& message : list_sent(leader, wire::Message::kLogAppend)) {
      count += message.log_append().records_size();
    }
    return count;
  }

  std::uint32_t row_count = 2;
};

TEST_F(ForwardingTest, SendsAPartOfASubstationToTwoRunningRelaysOfTheRest) {
  concentrator = Concentrator(grid, {.backup_trip = true}, {.concentrator_count = 2}, 0);
  filter_report = [](Report& report) {
    report.table_version = TableVersion{5};
    report.table_age_ms = report.feeder == FeederId{3} ? 10'000 : 1000;
    return report.feeder != FeederId{2};
  };
  run_for(100ms);
  deliver_slice(5);
  run_for(200ms);
  std::vector<std::size_t> counts;
  counts.reserve(8);
  for (std::uint32_t index = 0; index < 8; ++index) {
    counts.push_back(list_sent({Role::relay, index}, wire::Message::kTableSlice).size());
  }
  EXPECT_EQ(counts, (std::vector<std::size_t>{1, 1, 0, 0, 1, 1, 0, 0}));
}

TEST_F(ForwardingTest, ResendsSliceOnlyToRelayThatMissedIt) {
  filter_report = [](Report& report) {
    report.table_version = TableVersion{report.feeder == FeederId{0} ? 4U : 5U};
    return true;
  };
  deliver_slice(5);
  run_for(120ms);
  EXPECT_EQ(list_sent(first_relay, wire::Message::kTableSlice).size(), 2);
  EXPECT_EQ(list_sent({Role::relay, 1}, wire::Message::kTableSlice).size(), 1);
}

TEST_F(ForwardingTest, BackupCopiesOfASliceCanShareItsBundle) {
  row_count = 4;
  run_for(100ms);
  deliver_slice(5);
  run_for(2 * Concentrator::timer_period);
  std::erase_if(outbox, [](const auto& item) { return !item.message->has_table_slice(); });
  ASSERT_EQ(outbox.size(), row_count + 2);
  EXPECT_EQ(std::ranges::count(outbox, outbox.front().message, &OutgoingMessage::message),
            outbox.size());
}

TEST_F(ForwardingTest, LimitsTheRateOfResendsAndStillReachesEveryRelay) {
  row_count = grid.feeders.size();
  deliver_slice(5);
  run_for(800ms);
  EXPECT_LE(std::ranges::count_if(outbox,
                                  [](const auto& item) { return item.message->has_table_slice(); }),
            row_count + row_count / 2);
  run_for(1200ms);
  std::vector<int> slice_counts(row_count);
  for (const OutgoingMessage& item : outbox) {
    slice_counts[item.destination.index] += item.message->has_table_slice() ? 1 : 0;
  }
  EXPECT_GE(std::ranges::min(slice_counts), 2);
}

TEST_F(ForwardingTest, SpreadsFanOutOver200Ms) {
  filter_report = [](Report&) { return false; };
  const auto count_slices = [&] {
    return std::ranges::count_if(outbox,
                                 [](const auto& item) { return item.message->has_table_slice(); });
  };
  row_count = grid.feeders.size();
  deliver_slice(1);
  run_for(sample_period);
  EXPECT_LT(count_slices(), row_count / 8);
  run_for(200ms - sample_period);
  EXPECT_EQ(count_slices(), row_count);
}

TEST_F(ForwardingTest, DropsOlderSliceAndSliceFromRelay) {
  deliver_slice(5);
  run_for(Concentrator::timer_period);
  deliver_slice(4);
  deliver_slice(6, "", {Role::relay, 3});
  run_for(Concentrator::timer_period);
  EXPECT_EQ(list_sent(first_relay, wire::Message::kTableSlice).size(), 1);
}

TEST_F(ForwardingTest, FetchesModelOnceAndLimitsRateToRelays) {
  const ChunkedModel model(std::string(8 * model_chunk_size, 'x'));
  deliver_slice(1, model.get_hash());
  run_for(Concentrator::timer_period);
  Outbox chunks;
  const wire::Message request = list_sent(leader, wire::Message::kModelRequest).at(0);
  model.answer_request({}, request.model_request(), chunks);
  for (const OutgoingMessage& chunk : chunks) {
    concentrator.handle_message(now, leader, *chunk.message, outbox);
  }
  for (std::uint32_t index = 0; index < 200; ++index) {
    concentrator.handle_message(now, {Role::relay, index % 100}, request, outbox);
  }
  const auto count_chunks = [&] {
    return std::ranges::count_if(outbox,
                                 [](const auto& item) { return item.message->has_model_chunk(); });
  };
  run_for(Concentrator::timer_period);
  EXPECT_EQ(count_chunks(), ShardModelCache::max_chunks_per_tick);
  run_for(1s);
  EXPECT_EQ(count_chunks(), 800);
  EXPECT_EQ(list_sent(leader, wire::Message::kModelRequest).size(), 1);
}

/// The concentrator has a table, and a model with `GetParam()` units and no buses.
class OtherGridRevision : public ConcentratorFixture, public testing::WithParamInterface<int> {
 protected:
  OtherGridRevision() {
    ResponseModel response = {make_synthetic_model().grid};
    response.grid.clear_incident_sources();  // The model then fits one request.
    while (response.grid.units_size() < GetParam()) {
      response.grid.add_tabled_units(response.grid.units_size());
      *response.grid.add_units() = wire::ModelUnit(response.grid.units(0));
    }
    const ChunkedModel model(serialize_response_model(response));
    wire::TableSlice slice;
    *slice.mutable_header() = make_synthetic_header(now.grid);
    slice.mutable_header()->mutable_unit_output_mw()->Resize(GetParam(), 0);
    slice.set_model_hash(model.get_hash());
    for (std::uint32_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
      *slice.add_rows() = make_armed_row(feeder, feeder + 1, 0);
    }
    wire::Message message;
    message.mutable_table_slice()->set_slice(slice.SerializeAsString());
    concentrator.handle_message(now, leader, message, outbox);
    run_for(Concentrator::timer_period);
    Outbox chunks;
    model.answer_request({}, list_sent(leader, wire::Message::kModelRequest).at(0).model_request(),
                         chunks);
    for (const OutgoingMessage& chunk : chunks) {
      concentrator.handle_message(now, leader, *chunk.message, outbox);
    }
  }
};

TEST_P(OtherGridRevision, StillComparesBusesAndRaisesTheAlarmForAWrongFrequency) {
  float error_hz = 0;
  filter_report = [&](Report& report) {
    report.protection.is_sample_valid = true;
    report.frequency_hz += grid[report.feeder].bus == BusId{3} ? error_hz : 0;
    return true;
  };
  const auto list_alarmed_buses = [&] {
    run_for(4s);
    outbox.clear();
    run_for(400ms);
    std::set<BusId> buses;
    for (const wire::Message& message : list_sent(leader, wire::Message::kFleetSummary)) {
      for (const wire::RelaySummary& relay : message.fleet_summary().relays()) {
        if (relay.alarms() == wire::RELAY_ALARM_SENSOR) {
          buses.insert(grid.feeders[relay.feeder()].bus);
        }
      }
    }
    return buses;
  };
  EXPECT_TRUE(list_alarmed_buses().empty());
  error_hz = -0.5F;
  EXPECT_EQ(list_alarmed_buses(), std::set{BusId{3}});
  error_hz = 0;
  EXPECT_TRUE(list_alarmed_buses().empty());
}

INSTANTIATE_TEST_SUITE_P(UnitCounts, OtherGridRevision, testing::Values(10, 40));

TEST_F(ForwardingTest, BatchesRecordsWithinOneTimerPeriod) {
  for (std::uint32_t feeder = 0; feeder < 100; ++feeder) {
    deliver_record(feeder, feeder);
  }
  run_for(Concentrator::timer_period);
  EXPECT_EQ(count_forwarded_records(), 100);
  EXPECT_EQ(list_sent(leader, wire::Message::kLogAppend).size(), 10);
}

TEST_F(ForwardingTest, ForwardsOwnRecordAndOneNeighbourRecord) {
  for (const std::uint32_t reporter : {1, 2, 3, 0}) {
    deliver_record(0, reporter);
  }
  run_for(100ms);
  EXPECT_EQ(count_forwarded_records(), 2);
  deliver_record(0, 1);
  run_for(100ms);
  EXPECT_EQ(count_forwarded_records(), 3);
}

TEST_F(ForwardingTest, RejectsRecordOfBreakerThatSenderCannotSee) {
  deliver_record(400, 0);
  deliver_record(99'999, 0);
  run_for(Concentrator::timer_period);
  EXPECT_EQ(count_forwarded_records(), 0);
  const wire::Message message = list_sent(leader, wire::Message::kNodeCounters).at(0);
  EXPECT_EQ(message.node_counters().counters().at("messages_rejected"), 2);
}

TEST_F(ForwardingTest, AcknowledgesToWholeSubstationOnly) {
  wire::Message message;
  message.mutable_log_acknowledgement()->add_keys()->set_feeder(1);
  message.mutable_log_acknowledgement()->add_keys()->set_feeder(2);
  concentrator.handle_message(now, leader, message, outbox);
  run_for(100ms);
  for (std::uint32_t index = 0; index < grid.feeders.size(); ++index) {
    EXPECT_EQ(list_sent({Role::relay, index}, wire::Message::kLogAcknowledgement).size(),
              grid.feeders[index].substation == SubstationId{0} ? 1 : 0);
  }
}

TEST_F(ForwardingTest, RoutesSwitchOrderToItsRelay) {
  wire::SwitchOrder order;
  order.set_feeder(17);
  wire::Message message;
  message.mutable_switch_order()->set_order(order.SerializeAsString());
  concentrator.handle_message(now, leader, message, outbox);
  ASSERT_EQ(outbox.size(), 1);
  EXPECT_EQ(outbox[0].destination, to_node(FeederId{17}));
}

}  // namespace
}  // namespace zomara
