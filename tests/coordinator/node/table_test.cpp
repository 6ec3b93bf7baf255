#include <gtest/gtest-spi.h>
#include "common/input/grid_files.hpp"
#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/node/model_library.hpp"
#include "coordinator/node/table_slices.hpp"
#include "coordinator/tables/line_status.hpp"

namespace zomara {
namespace {

struct Tables : ArmedCluster {
  /// Feeder 11 is not sheddable, so this is 110 MW when every relay is armed.
  double get_sheddable_mw() const { return header.orders(0).sheddable_mw(); }
};

TEST_F(Tables, SumTheLoadOfLowerRanks) {
  for (const std::size_t feeder : {0, 1, 2, 4, 5, 6, 8, 9, 10}) {
    const wire::RankPosition& position = rows[feeder].positions(0);
    EXPECT_EQ(rows[feeder].state(), wire::FEEDER_ARMED);
    EXPECT_EQ((position.rank() - 1) / 3, feeder % 4);
    EXPECT_EQ(position.preceding_mw(), 10 * (position.rank() - 1));
  }
  EXPECT_EQ(header.kinetic_energy_mw_s(), 1000);
  EXPECT_EQ(header.load_mw(), 120);
}

TEST_F(Tables, AreDatedByAHeldLoad) {
  feeders[0].load_age = 900ms;
  run_for(2s);
  EXPECT_GE(Duration(header.planned_ns() - header.measured_ns()), 900ms);
  EXPECT_EQ(rows[1].oldest_input_lead_ms(), 900);
}

TEST_F(Tables, KeepAFeederThatCannotBeMeasuredArmedAtItsLastLoad) {
  feeders[0] = {.load_mw = 99, .load_age = 20s};
  run_for(40s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_ARMED);
  EXPECT_EQ(rows[0].load_mw(), 10);
  EXPECT_EQ(rows[1].oldest_input_lead_ms(), 0);
}

TEST_F(Tables, DisarmOpenExportingAndUnsheddableFeeders) {
  open_breaker(0);
  feeders[1].load_mw = -2;
  run_for(6s);
  for (const std::size_t feeder : {0, 1, 11}) {
    EXPECT_EQ(rows[feeder].state(), wire::FEEDER_DISARMED);
  }
  EXPECT_EQ(get_sheddable_mw(), 90);
}

TEST_F(Tables, LetAnExporterActWhileASilentRelayMayHoldATableThatArmsIt) {
  feeders[1].is_reporting = false;
  feeders[0].load_mw = -2;
  run_for(29s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_SILENT);
  EXPECT_EQ(get_sheddable_mw(), 100);
  run_for(3s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_DISARMED);
}

TEST_F(Tables, LetAnExporterActWhileAReportingRelayHoldsATableThatArmsIt) {
  feeders[0].load_mw = -2;
  for (; feeders[1].table_age < 28s; feeders[1].table_age += 1s) {
    run_for(1s);
  }
  EXPECT_EQ(rows[0].state(), wire::FEEDER_SILENT);
  feeders[1].table_age = 1s;
  run_for(2s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_DISARMED);
}

TEST_F(Tables, LetAReclosedFeederActBeforeTheyArmIt) {
  open_breaker(0);
  run_until_table();
  feeders[0].breaker.is_open = false;
  run_until_table();
  EXPECT_EQ(rows[0].state(), wire::FEEDER_SILENT);
  run_until_table();
  EXPECT_EQ(rows[0].state(), wire::FEEDER_ARMED);
}

TEST_F(Tables, ArmADisarmedRelayAsSoonAsItReportsAgain) {
  feeders[0].is_reporting = false;
  run_for(32s);
  ASSERT_EQ(rows[0].state(), wire::FEEDER_DISARMED);
  feeders[0].is_reporting = true;
  ASSERT_TRUE(run_until([&] { return rows[0].state() != wire::FEEDER_DISARMED; }, 2s));
  EXPECT_EQ(rows[0].state(), wire::FEEDER_ARMED);
}

TEST_F(Tables, StayYoungWhileRelaysFail) {
  for (MockFeeder& feeder : feeders) {
    feeder.is_reporting = false;
    EXPECT_FALSE(
        run_until([&] { return now.grid - to_grid_time(header.measured_ns()) > 1300ms; }, 2100ms));
  }
}

TEST_F(Tables, FollowARestartOfARelayEarly) {
  ++feeders[0].restart_count;
  run_for(300ms);
  EXPECT_EQ(rows[0].echo_boot_id(), 2000);
}

TEST_F(Tables, AreEarlyAtALimitedRate) {
  for (int round = 0; round < 200; ++round) {
    ++feeders[0].restart_count;
    run_for(100ms);
  }
  EXPECT_LE(header.version(), 1 + 20s / 800ms + 2 + 20s / 2s);
}

TEST_F(Tables, KeepTheirOrderWhenLoadsChange) {
  const std::uint32_t expected_rank = rows[4].positions(0).rank();
  feeders[4].load_mw = 30;
  run_for(40s);
  EXPECT_EQ(header.orders(0).order_id(), 1);
  EXPECT_EQ(rows[4].positions(0).rank(), expected_rank);
  EXPECT_EQ(get_sheddable_mw(), 130);
}

TEST_F(Tables, CountASilentRelayUntilItsTableHasExpired) {
  feeders[0].is_reporting = false;
  run_for(29s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_SILENT);
  EXPECT_EQ(rows[1].positions(0).preceding_mw(), 10 * (rows[1].positions(0).rank() - 1));
  EXPECT_EQ(get_sheddable_mw(), 110);
  run_for(3s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_DISARMED);
  EXPECT_EQ(get_sheddable_mw(), 100);
}

TEST_F(Tables, CountASilentRelayThatTheNewLeaderNeverHeard) {
  feeders[0].is_reporting = false;
  run_for(10s);
  restart_all_nodes();
  run_for(19s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_SILENT);
  EXPECT_EQ(rows[0].load_mw(), 10);
  run_for(3s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_DISARMED);
}

TEST_F(Tables, ScaleASilentFeederWithItsTariff) {
  feeders[0].is_reporting = false;
  run_for(3s);
  for (MockFeeder& feeder : feeders) {
    feeder.load_mw = 13;
  }
  run_for(2s);
  EXPECT_NEAR(rows[0].load_mw(), 13, 1e-3);
}

TEST_F(Tables, AgeEveryRowFromTheOldestArmedReport) {
  feeders[0].is_reporting = false;
  run_until_table();
  ASSERT_EQ(rows[0].state(), wire::FEEDER_ARMED);
  EXPECT_EQ(header.measured_ns(),
            to_nanoseconds(get_leader().get_fleet()[FeederId{0}].report_time));
  EXPECT_EQ(rows[1].echo_boot_id(), 1001);
  EXPECT_GT(rows[1].oldest_input_lead_ms(), 0);
  EXPECT_EQ(rows[1].echo_monotonic_ns() - rows[1].oldest_input_lead_ms() * 1'000'000LL,
            rows[0].echo_monotonic_ns());
}

TEST_F(Tables, NameNewModelsAfterATripAndStillServeTheOld) {
  run_for(2s);  // The first models are built from the first table.
  wire::Message request;
  request.mutable_model_request()->set_hash(model_hash);
  unit_output_mw[0] = 0;
  run_for(3s);
  EXPECT_EQ(header.online_units(), 0b11110);
  EXPECT_EQ(header.kinetic_energy_mw_s(), 800);
  EXPECT_NE(model_hash, request.model_request().hash());
  std::vector<std::string> chunks;
  observe_message = [&](std::size_t, const wire::Message& message) {
    chunks.push_back(message.model_chunk().data());
  };
  deliver_message({Role::concentrator, 1}, request);
  EXPECT_THAT(chunks, testing::ElementsAre("S2 with units 11111"));
}

TEST_F(Tables, ModelsUseStoredTripEstimatesUntilThoseOfTheLoadExpire) {
  const ParameterEstimates estimates{{CommonParameter::motor_share, {0.4, 0.06}},
                                     {CommonParameter::line_reactance_factor, {1.1, 0.08}}};
  CoordinatorOutput output;
  get_leader().handle_trip_measurement({now.grid, {0.8, 0.03}, estimates}, output);
  run_for(2s);
  restart_all_nodes();
  run_until_table();
  CommittedState state = get_leader().get_state();
  const ModelInputs inputs = read_model_inputs(grid, state);
  EXPECT_EQ(inputs.parameters, estimates);
  EXPECT_NEAR(inputs.inertia_factor, 0.8, 0.005);
  EXPECT_NEAR(inputs.inertia_relative_sigma, 0.03, 0.001);

  state.inertia->set_onset_ns(to_nanoseconds(now.grid - 121min));
  EXPECT_THAT(read_model_inputs(grid, state).parameters,
              testing::ElementsAre(testing::Key(CommonParameter::line_reactance_factor)));

  // A record of format 1, with a factor of 0.75 and a trip count of 1.
  ASSERT_TRUE(state.inertia->ParseFromArray("\x09\0\0\0\0\0\0\xe8\x3f\x18\x01", 11));
  EXPECT_EQ(read_model_inputs(grid, state).inertia_factor, 0.75);
  EXPECT_TRUE(read_model_inputs(grid, state).parameters.empty());
}

TEST_F(Tables, ModelsIncludeTheLoadOfRelaysThatHaveNotReported) {
  CommittedState state = get_leader().get_state();
  stored::TableRows& table = state.tables.rows.back();
  std::vector<double> expected_mw(grid.buses.size());
  for (int index = 0; index < table.rows_size(); ++index) {
    const Feeder& feeder = grid.feeders[index];
    const bool has_reported = index < table.rows_size() / 2;
    const double load_mw = index == 0 ? 0 : feeder.peak_mw / 2;  // Feeder 0 is open.
    table.set_rows(
        index, encode_row({.is_estimated = !has_reported, .load_mw = has_reported ? load_mw : 0}));
    expected_mw[to_index(feeder.bus)] += load_mw;
  }
  EXPECT_THAT(read_model_inputs(grid, state).bus_load_mw,
              testing::Pointwise(testing::DoubleNear(0.01), expected_mw));
}

TEST(ModelLibrary, ReplacesModelsWithoutLoadAtOnce) {
  ModelLibrary library;
  std::vector<ModelJob> jobs;
  for (const double load_mw : {0, 100, 200}) {
    library.follow_inputs(GridTime(1s), {.bus_load_mw = {load_mw}}, jobs);
    library.add_models(std::make_shared<ModelSet>());
  }
  EXPECT_EQ(jobs.size(), 2);
}

TEST(TableSlices, OnlyRelaysBeyondTheFirstSixteenOfABusAreRedundant) {
  TestCluster cluster(load_grid({}, 2000));
  cluster.run_until_table();
  const Coordinator& leader = cluster.get_leader();
  Outbox outbox;
  send_table(leader.get_config(), leader.get_state(), leader.get_fleet().get_feeders(), nullptr,
             outbox);
  std::map<BusId, std::set<std::uint32_t>> prompt_feeders;
  std::set<BusId> redundant_buses;
  for (const OutgoingMessage& item : outbox) {
    wire::TableSlice slice;
    ASSERT_TRUE(slice.ParseFromString(item.message->table_slice().slice()));
    for (const wire::TableRow& row : slice.rows()) {
      const BusId bus = cluster.grid.feeders[row.feeder()].bus;
      if (slice.is_redundant()) {
        redundant_buses.insert(bus);
      } else {
        prompt_feeders[bus].insert(row.feeder());
      }
    }
  }
  EXPECT_FALSE(redundant_buses.empty());
  for (const BusId bus : redundant_buses) {
    EXPECT_GE(prompt_feeders[bus].size(), 16);
  }
}

TEST_F(Tables, IgnoreInvalidMessages) {
  wire::Message message;
  message.mutable_fleet_summary()->set_sent_ns(to_nanoseconds(now.grid));
  wire::RelaySummary& relay = *message.mutable_fleet_summary()->add_relays();
  relay.set_sample_ns(to_nanoseconds(now.grid + 100ms));
  relay.set_load_mw(99);
  deliver_message({Role::relay, 0}, message);
  deliver_message({Role::concentrator, 3}, message);
  deliver_message({Role::plant, 0}, message);
  relay.set_load_mw(NAN);
  deliver_message({Role::concentrator, 0}, message);
  relay.set_load_mw(99);
  relay.set_sample_ns(to_nanoseconds(now.grid + 1h));
  deliver_message({Role::concentrator, 0}, message);
  EXPECT_EQ(get_leader().get_counters().at("invalid_messages"), 5);
  EXPECT_EQ(get_leader().get_fleet()[FeederId{0}].load_mw, 10);
}

TEST_F(Tables, HaveTheSameCommitTimeOnEveryNode) {
  const GridTime first_use = now.grid;
  run_for(2s);
  for (const TestNode& node : nodes) {
    EXPECT_EQ(node.coordinator->get_state().tables.list_versions().at(0).committed_time, first_use);
  }
}

TEST(NaiveLoadLag, DelaysTheLoadsOfATable) {
  TestCluster cluster(make_small_grid(), {.naive_load_lag_s = 30});
  cluster.run_until_table();
  cluster.feeders[0].load_mw = 13;
  cluster.run_for(28s);
  EXPECT_EQ(cluster.rows[0].load_mw(), 10);
  cluster.run_for(4s);
  EXPECT_EQ(cluster.rows[0].load_mw(), 13);
}

TEST_F(Tables, FeederWithAnUnreadBreakerIsNotArmed) {
  feeders[0].is_read = false;
  run_for(35s);
  EXPECT_NE(rows[0].state(), wire::FEEDER_ARMED);
}

TEST_F(Tables, SlowDeviceIsSilentAndUnreachableDeviceIsDisarmed) {
  feeders[1].is_read = false;
  wire::Message message;
  message.mutable_device_fault()->set_kind(wire::DEVICE_BREAKER);
  message.mutable_device_fault()->add_feeders(0);
  message.mutable_device_fault()->add_feeders(1);
  for (int count = 0; count < 10; ++count) {
    CoordinatorOutput output;
    get_leader().handle_message(now, {Role::devices, 0}, message, output);
    run_for(1s);
  }
  EXPECT_EQ(rows[0].state(), wire::FEEDER_SILENT);
  EXPECT_EQ(rows[1].state(), wire::FEEDER_DISARMED);
  feeders[1].is_read = true;
  run_for(4s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_ARMED);
  EXPECT_EQ(rows[1].state(), wire::FEEDER_ARMED);
}

TEST(LargeFleet, StoresATableInThreeBytesAFeederAndLogsACutInOneWrite) {
  TestCluster cluster(load_grid({}, 10'000));
  cluster.run_until_table();
  EXPECT_LT(cluster.store.get_entries().at(get_record_key(Stream::table_rows, 0)).size(), 30'000);
  for (std::uint32_t feeder = 0; feeder < 2'300; ++feeder) {
    cluster.deliver_records({cluster.open_breaker(feeder)});
  }
  cluster.run_for(2 * cluster.step);
  EXPECT_EQ(cluster.get_leader().get_state().log.get_entries().size(), 2'300);
  EXPECT_EQ(cluster.acknowledgements.size(), 2 * 2'300);
}

TEST_F(Tables, ImplausibleLoadIsEstimatedAndRaisesAnAlarm) {
  for (const double load_mw : {-300.0, 9'000.0, 1e7}) {
    feeders[0].load_mw = load_mw;
    run_for(4s);
    EXPECT_EQ(rows[0].state(), wire::FEEDER_ARMED);
    EXPECT_NEAR(rows[0].load_mw(), feeders[1].load_mw, 0.01);
    EXPECT_NEAR(header.load_mw(), 12 * feeders[1].load_mw, 0.1);
    EXPECT_EQ(std::ranges::count(get_leader().get_alarms(), "load_implausible", &Alarm::id), 1);
  }
  feeders[0].load_mw = 25;
  run_for(5s);
  EXPECT_NEAR(rows[0].load_mw(), 25, 0.01);
}

TEST(ModelInputs, KeepTheNetworkConnectedIfARadialLineIsMarked) {
  TestCluster cluster(load_grid());
  cluster.run_until_table();
  CommittedState state = cluster.get_leader().get_state();
  state.settings.add_marked_lines("L33");
  state.settings.add_marked_lines(cluster.grid.lines[0].name);
  ASSERT_EQ(list_out_of_service_lines(cluster.grid, state.settings).size(), 2);
  EXPECT_THAT(read_model_inputs(cluster.grid, state).open_lines, testing::ElementsAre(0));
}

using KnownIssueTables = Tables;

TEST_F(KnownIssueTables, OneOutlyingTripDoesNotReplaceTheInertia) {
  CoordinatorOutput output;
  get_leader().handle_trip_measurement({now.grid, {1.41, 0.03}}, output);
  run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(header.inertia_factor(), 1.3), "");
}

TEST_F(KnownIssueTables, TenfoldLoadErrorIsExcluded) {
  feeders[0].load_mw *= 10;
  run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(rows[0].load_mw(), 50), "");
}

}  // namespace
}  // namespace zomara
