#include <cmath>

#include "common/protocol/model_transfer.hpp"
#include "model/signatures/response_model.hpp"
#include "relay/node/relay_fixture.hpp"

namespace zomara {
namespace {

class TableTest : public RelayFixture {
 protected:
  std::uint64_t read_reported_version() {
    run_for(sample_period);
    return to_index(reports.back().report.table_version);
  }

  /// Falls at 1 Hz/s to 49.2 Hz, which is above the fixed stage.
  void run_frequency_ramp() {
    for (int index = 0; index < 40; ++index) {
      frequency_hz -= 0.02;
      run_for(sample_period);
    }
  }

  void arm_with_rocof_scheme() {
    config.options.scheme = Scheme::local_rocof;
    restart_relay();
    run_for(1s);
    deliver_message(sign_slice(make_slice(7)));
  }
};

TEST_F(TableTest, AgeCountsFromOldestInputNotFromDelivery) {
  wire::TableSlice slice = make_slice(1);
  slice.mutable_rows(0)->set_oldest_input_lead_ms(1000);
  run_for(10s);
  deliver_message(sign_slice(slice));
  run_for(17s - sample_period);
  EXPECT_TRUE(relay->has_fresh_table(now));
  EXPECT_EQ(reports.back().report.table_age_ms, 27'980);
  run_for(sample_period);
  EXPECT_FALSE(relay->has_fresh_table(now));
  EXPECT_FALSE(reports.back().report.is_adaptive);
}

TEST_F(TableTest, TripsAdaptivelyAfter25SecondsOfSilence) {
  arm_with_rocof_scheme();
  run_for(25s);
  run_frequency_ramp();
  ASSERT_FALSE(commands.empty());
  EXPECT_EQ(commands[0].mode, TripMode::adaptive);
  EXPECT_EQ(commands[0].table_version, TableVersion{7});
}

TEST_F(TableTest, UsesOnlyFixedStageAfterExpiry) {
  arm_with_rocof_scheme();
  run_for(28s);
  run_frequency_ramp();
  EXPECT_TRUE(commands.empty());
  run_until_trip();
  EXPECT_EQ(commands.at(0).mode, TripMode::fallback);
}

TEST_F(TableTest, VersionNeverDecreasesWhileFresh) {
  deliver_message(sign_slice(make_slice(5)));
  run_for(1s);
  deliver_message(sign_slice(make_slice(4)));
  EXPECT_EQ(read_reported_version(), 5);
}

TEST_F(TableTest, ReplayDoesNotRenewExpiredTable) {
  const wire::Message message = sign_slice(make_slice(5));
  deliver_message(message);
  deliver_message(sign_slice(make_slice(6)));
  run_for(29s);
  deliver_message(message);
  EXPECT_FALSE(relay->has_fresh_table(now));
}

TEST_F(TableTest, FollowsRestoredStoreAfterExpiry) {
  deliver_message(sign_slice(make_slice(500)));
  run_for(29s);
  deliver_message(sign_slice(make_slice(4)));
  EXPECT_EQ(read_reported_version(), 4);
}

TEST_F(TableTest, IgnoresEchoOfEarlierBoot) {
  const wire::Message message = sign_slice(make_slice(1));
  restart_relay();
  deliver_message(message);
  EXPECT_FALSE(relay->has_fresh_table(now));
}

TEST_F(TableTest, IgnoresEchoFromFuture) {
  wire::TableSlice slice = make_slice(1);
  slice.mutable_rows(0)->set_echo_monotonic_ns(to_nanoseconds(now.monotonic + 1h));
  deliver_message(sign_slice(slice));
  EXPECT_FALSE(relay->has_fresh_table(now));
}

TEST_F(TableTest, RejectsInvalidTablesAndKeepsAcceptingValidOnes) {
  std::vector<wire::TableSlice> slices(5, make_slice(9));
  slices[0].mutable_header()->set_kinetic_energy_mw_s(NAN);
  slices[1].mutable_rows(0)->clear_positions();
  slices[2].mutable_rows(0)->set_feeder(own_feeder + 1);
  slices[3].mutable_rows(0)->mutable_positions(0)->set_preceding_mw(NAN);
  slices[4].mutable_header()->add_unit_output_mw(INFINITY);
  for (const wire::TableSlice& slice : slices) {
    deliver_message(sign_slice(slice));
  }
  wire::Message altered = sign_slice(make_slice(8));
  altered.mutable_table_slice()->set_slice(make_slice(9).SerializeAsString());
  deliver_message(altered);
  deliver_message(sign_slice(make_slice(9)), {Role::relay, first_feeder});
  EXPECT_EQ(relay->get_counters().rejected_messages, 7);
  deliver_message(sign_slice(make_slice(2)));
  EXPECT_EQ(read_reported_version(), 2);
}

TEST_F(TableTest, ReportsATableWhoseSignatureItCannotVerify) {
  wire::Message message = sign_slice(make_slice(9));
  message.mutable_table_slice()->mutable_signature()->front() ^= 1;
  deliver_message(message);
  run_for(sample_period);
  EXPECT_EQ(reports.back().report.alarms, wire::RELAY_ALARM_TABLE_REJECTED);
  run_for(3s);
  EXPECT_EQ(reports.back().report.alarms & wire::RELAY_ALARM_TABLE_REJECTED, 0);
}

ChunkedModel make_chunked_model() {
  ResponseModel content{.incident_responses = std::vector<IncidentResponse>(4)};
  wire::ModelUnit& unit = *content.grid.add_units();
  unit.set_droop_pu(0.05F);
  unit.set_servo_time_s(1);
  unit.set_turbine_time_s(1);
  while (content.grid.incident_sources_size() < std::ssize(content.incident_responses)) {
    wire::Hypothesis& hypothesis = *content.grid.add_incident_sources();
    hypothesis.set_mean_mw(10);
    hypothesis.set_sigma_mw(1);
    hypothesis.set_probability(0.05F);
  }
  return ChunkedModel(serialize_response_model(content));
}

TEST_F(TableTest, RedundantRelayDefersSamplesUnlessItLeadsOrMayDecideAlone) {
  const ChunkedModel model = make_chunked_model();
  std::uint64_t version = 0;
  const auto deliver_table = [&](bool is_redundant, bool is_lead) {
    wire::TableSlice slice = make_slice(++version);
    slice.set_model_hash(model.get_hash());
    slice.set_is_redundant(is_redundant);
    slice.mutable_header()->add_unit_output_mw(1000);
    slice.mutable_rows(0)->set_is_lead(is_lead);
    deliver_message(sign_slice(slice));
  };
  const auto may_defer = [&] { return relay->get_wake_conditions(now).may_defer_sample; };
  deliver_table(true, false);
  EXPECT_FALSE(may_defer());
  for (int step = 0; step < 100; ++step) {
    frequency_hz = 50 + 0.001 * (step % 3);
    run_for(sample_period);
    Outbox chunks;
    for (const OutgoingMessage& item : std::exchange(messages, {})) {
      if (item.message->has_model_request()) {
        model.answer_request({}, item.message->model_request(), chunks);
      }
    }
    std::ranges::for_each(chunks, [&](const auto& chunk) { deliver_message(*chunk.message); });
  }
  deliver_table(false, false);
  EXPECT_FALSE(may_defer());
  deliver_table(true, true);
  EXPECT_FALSE(may_defer());
  deliver_table(true, false);
  EXPECT_TRUE(may_defer());

  frequency_hz = 49.9;
  run_for(sample_period);
  EXPECT_FALSE(may_defer());
  wire::Message summary;
  summary.mutable_incident_summary()->set_sent_ns(to_nanoseconds(now.grid));
  deliver_message(summary);
  EXPECT_TRUE(may_defer());
  EXPECT_TRUE(relay->get_wake_conditions(now).follows_rounds);
}

TEST_F(TableTest, FetchesModelFromSecondConcentratorDespiteLoss) {
  const ChunkedModel model = make_chunked_model();
  wire::TableSlice slice = make_slice(1);
  slice.set_model_hash(model.get_hash());
  deliver_message(sign_slice(slice));
  EXPECT_FALSE(relay->has_fresh_table(now));
  std::optional<NodeId> failed_concentrator;
  int chunk_count = 0;
  for (int step = 0; step < 100; ++step) {
    run_for(sample_period);
    Outbox chunks;
    for (const OutgoingMessage& item : std::exchange(messages, {})) {
      if (item.message->has_model_request()) {
        failed_concentrator = failed_concentrator.value_or(item.destination);
        if (item.destination != failed_concentrator) {
          model.answer_request({}, item.message->model_request(), chunks);
        }
      }
    }
    for (const OutgoingMessage& chunk : chunks) {
      if (chunk_count++ % 3 != 0) {
        deliver_message(*chunk.message);
      }
    }
  }
  EXPECT_TRUE(relay->has_fresh_table(now));
}

TEST_F(TableTest, BlockOutlastsRestartUntilItExpires) {
  wire::TableSlice slice = make_slice(1);
  slice.mutable_rows(0)->set_blocked_until_ns(to_nanoseconds(now.grid + 10s));
  deliver_message(sign_slice(slice));
  run_for(sample_period);
  restart_relay();
  run_until_trip();
  deliver_message(make_order(false, 0));
  EXPECT_TRUE(commands.empty());
  run_for(8s);
  run_until_trip();
  EXPECT_FALSE(commands.empty());
}

TEST_F(TableTest, RestartedRelayReportsTheVersionThatFollowedTheLastCommand) {
  for (const int version : {7, 8}) {
    wire::TableSlice slice = make_slice(version);
    slice.mutable_header()->set_command_count(1);
    deliver_message(sign_slice(slice));
    run_for(sample_period);
  }
  restart_relay();
  run_for(1s);
  EXPECT_EQ(reports.back().report.table_version, TableVersion{7});
  EXPECT_EQ(reports.back().report.table_age_ms, saved_table_age_ms);
}

}  // namespace
}  // namespace zomara
