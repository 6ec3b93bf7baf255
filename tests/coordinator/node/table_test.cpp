#include <numeric>

#include "common/input/grid_files.hpp"
#include "common/protocol/armed_units.hpp"
#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/node/model_library.hpp"
#include "coordinator/node/table_slices.hpp"
#include "coordinator/tables/line_status.hpp"
#include "coordinator/tables/stored_inertia.hpp"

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

TEST_F(Tables, LetAFormerExporterActBeforeTheyArmIt) {
  feeders[0].load_mw = -2;
  run_for(6s);
  ASSERT_EQ(rows[0].state(), wire::FEEDER_DISARMED);
  feeders[0].load_mw = 1;
  ASSERT_TRUE(run_until([&] { return rows[0].state() != wire::FEEDER_DISARMED; }, 2s));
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
  unit_output_mw[1] += 20;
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

/// Feeders 0 and 1 are not heard, and the loads of all others stay constant.
struct SilentLoads : ArmedCluster {
  SilentLoads() {
    run_for(5s);
    feeders[0].is_reporting = feeders[1].is_reporting = false;
    run_for(1s);
  }

  void ramp_generation(double change_mw) {
    for (int step_index = 0; step_index < 6; ++step_index) {
      unit_output_mw[0] += change_mw / 6;
      run_for(1s);
    }
    run_for(2s);
  }
};

TEST_F(SilentLoads, FollowGenerationAcrossAChangeOfLeader) {
  ramp_generation(6);
  EXPECT_NEAR(rows[0].load_mw(), 13, 0.3);
  restart_node(get_leader_index());
  ramp_generation(-10);
  EXPECT_NEAR(rows[0].load_mw(), 8, 0.3);
  EXPECT_EQ(rows[2].load_mw(), 10);
}

TEST_F(SilentLoads, IgnoreTheGovernorsResponseToAStepOfPower) {
  frequency_hz = 49.95;
  ramp_generation(6);
  EXPECT_EQ(rows[0].load_mw(), 10);
}

TEST_F(SilentLoads, IgnoreAJumpOfOneReading) {
  unit_output_mw[0] += 6;
  ramp_generation(0.1);
  EXPECT_EQ(rows[0].load_mw(), 10);
}

TEST_F(SilentLoads, IgnoreFrozenTelemetry) {
  for (int step_index = 0; step_index < 6; ++step_index) {
    std::ranges::for_each(feeders, [](MockFeeder& feeder) { feeder.load_mw += 0.1; });
    run_for(2s);
  }
  EXPECT_NEAR(rows[0].load_mw(), 10.6, 0.01);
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
  run_for(2s);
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

TEST(TableSlices, FitADatagramWithEveryUnitArmedAndTheMostOrders) {
  TestCluster cluster;
  cluster.run_until_table();
  const Coordinator& leader = cluster.get_leader();
  CommittedState state = leader.get_state();
  wire::TableHeader& header = *state.tables.rows.back().mutable_header();
  header.mutable_unit_output_mw()->Resize(max_tabled_unit_count, 1);
  for (std::uint32_t unit = 1; unit < max_unit_count; ++unit) {
    header.add_armed_units(unit);
  }
  while (header.orders_size() < 13) {
    *header.add_orders() = header.orders(0);
  }
  Outbox outbox;
  send_table(leader.get_config(), state, leader.get_fleet().get_feeders(), nullptr, outbox);
  for (const OutgoingMessage& item : outbox) {
    EXPECT_LE(item.message->ByteSizeLong(), max_message_size);
  }
  wire::TableSlice slice;
  ASSERT_TRUE(slice.ParseFromString(outbox.back().message->table_slice().slice()));
  unpack_armed_units(*slice.mutable_header());
  EXPECT_EQ(slice.header().SerializeAsString(), header.SerializeAsString());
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

TEST_F(Tables, UnreachableDeviceIsDisarmedByTheFirstTableAfterItsLastReadingExpires) {
  feeders[1].is_read = false;
  run_for(reading_timeout);
  wire::Message message;
  message.mutable_device_fault()->set_kind(wire::DEVICE_BREAKER);
  message.mutable_device_fault()->add_feeders(1);
  CoordinatorOutput output;
  get_leader().handle_message(now, {Role::devices, 0}, message, output);
  run_for(1500ms);
  EXPECT_EQ(rows[1].state(), wire::FEEDER_DISARMED);
}

TEST_F(Tables, SlowDeviceDoesNotDisarmACutOffRelayBeforeItsTableExpires) {
  feeders[1].is_read = feeders[1].is_reporting = false;
  wire::Message message;
  message.mutable_device_fault()->set_kind(wire::DEVICE_BREAKER);
  message.mutable_device_fault()->add_feeders(1);
  for (int second = 0; second < 27; ++second) {
    CoordinatorOutput output;
    get_leader().handle_message(now, {Role::devices, 0}, message, output);
    run_for(1s);
    ASSERT_NE(rows[1].state(), wire::FEEDER_DISARMED) << second;
  }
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
  feeders[0].load_mw = 14;
  run_for(5s);
  EXPECT_NEAR(rows[0].load_mw(), 14, 0.01);
}

struct LoadValidation : Tables {
  bool has_alarm() const {
    return std::ranges::count(get_leader().get_alarms(), "load_implausible", &Alarm::id) > 0;
  }

  /// Returns the largest absolute load of feeder 0 in the tables of the next `duration`.
  double measure_largest_load_mw(Duration duration) {
    double largest_mw = 0;
    const auto record_load = [&] {
      largest_mw = std::max<double>(largest_mw, std::abs(rows[0].load_mw()));
      return false;
    };
    run_until(record_load, duration);
    return largest_mw;
  }
};

TEST_F(LoadValidation, ExcludesALoadThatGenerationDoesNotFollow) {
  for (const double load_mw : {100.0, 17.0, -40.0}) {
    feeders[0].load_mw = load_mw;
    EXPECT_NEAR(measure_largest_load_mw(15s), 10, 0.01);
    EXPECT_EQ(rows[0].state(), wire::FEEDER_ARMED);
    EXPECT_TRUE(has_alarm());
    feeders[0].load_mw = 11;
    run_for(5s);
    EXPECT_EQ(rows[0].load_mw(), 11);
    EXPECT_FALSE(has_alarm());
    feeders[0].load_mw = 10;
    run_for(2s);
  }
}

TEST_F(LoadValidation, ExcludesEveryLoadOfAWronglyScaledSubstation) {
  for (const std::size_t feeder : {0, 1, 2, 3}) {
    feeders[feeder].load_mw = 17.3;
  }
  run_for(15s);
  EXPECT_NEAR(header.load_mw(), 120, 0.1);
}

TEST_F(LoadValidation, ExcludesADriftingLoad) {
  for (int second = 0; second < 100; ++second) {
    feeders[0].load_mw += 0.3;
    EXPECT_LT(measure_largest_load_mw(1s), 25.5);
  }
}

TEST_F(LoadValidation, AcceptsAStepOnceGenerationHasFollowed) {
  feeders[0].load_mw = 25;
  run_for(4s);
  unit_output_mw[1] += 14;
  run_for(6s);
  EXPECT_EQ(rows[0].load_mw(), 25);
  run_for(10s);
  unit_output_mw[2] -= 15;  // An unmetered source starts.
  run_for(20s);
  EXPECT_EQ(rows[0].load_mw(), 25);
  EXPECT_FALSE(has_alarm());
}

TEST_F(LoadValidation, FollowsATrueRampWithoutAnAlarm) {
  for (int second = 0; second < 30; ++second) {
    feeders[0].load_mw += 0.5;
    run_for(1s);
    unit_output_mw[1] += 0.5;
    EXPECT_FALSE(has_alarm());
  }
  EXPECT_NEAR(rows[0].load_mw(), 25, 0.6);
}

TEST_F(LoadValidation, AcceptsARiseAtSeveralBusesWhileUnmeteredLoadFalls) {
  feeders[0].load_mw = feeders[4].load_mw = feeders[8].load_mw = 16;
  run_for(15s);
  EXPECT_NEAR(header.load_mw(), 138, 0.01);
  EXPECT_FALSE(has_alarm());
}

TEST_F(LoadValidation, AcceptsAnOrdinarySwingAgainstTheFleet) {
  for (MockFeeder& feeder : feeders) {
    feeder.load_mw = 7;
  }
  feeders[0].load_mw = 13.5;
  run_for(15s);
  EXPECT_EQ(rows[0].load_mw(), 13.5);
}

TEST_F(LoadValidation, KeepsALoadExcludedIfGenerationRisesLater) {
  feeders[0].load_mw = 25;
  run_for(15s);
  unit_output_mw[1] += 15;
  EXPECT_NEAR(measure_largest_load_mw(20s), 10, 0.01);
}

TEST_F(LoadValidation, KeepsBothResultsThroughARestartOfEveryCoordinator) {
  feeders[1].load_mw = 25;
  unit_output_mw[1] += 15;
  run_for(15s);
  feeders[0].load_mw = 50;
  run_for(15s);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    restart_node(index);
  }
  EXPECT_LT(measure_largest_load_mw(20s), 12);
  EXPECT_EQ(rows[1].load_mw(), 25);
}

TEST_F(LoadValidation, LogsNoExcludedLoad) {
  feeders[0].load_mw = 50;
  run_for(2s);
  deliver_records({open_breaker(0)});
  run_for(1s);
  EXPECT_FALSE(get_leader().get_state().log.get_entries().at(0).record.has_load_mw());
}

TEST(FirstTable, ExcludesALoadThatIsWrongFromTheStart) {
  TestCluster cluster;
  cluster.feeders[0].load_mw = 100;
  cluster.run_until_table();
  EXPECT_NEAR(cluster.header.load_mw(), 120, 0.1);
  cluster.run_for(20s);
  EXPECT_NEAR(cluster.header.load_mw(), 120, 0.1);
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

TEST(ModelJob, IgnoresOpenLinesThatPreventAPowerFlow) {
  Grid grid = load_grid(ZOMARA_SOURCE_DIRECTORY "/examples/small-island");
  ModelJob job{.bus_load_mw = std::vector<double>(grid.buses.size(), 17)};
  job.output_mw = to_unit_outputs(grid.dispatches[0].output_mw, {});
  job.open_lines.resize(grid.lines.size());
  std::iota(job.open_lines.begin(), job.open_lines.end(), 0);
  EXPECT_TRUE(run_model_job(grid, {}, job)->has_power_flow);
  job.bus_load_mw[0] = 1e5;
  EXPECT_FALSE(run_model_job(grid, {}, job)->has_power_flow);
}

TEST_F(Tables, KeepThePreviousModelsAndRaiseAnAlarmIfNoPowerFlowExists) {
  run_for(2s);
  const std::string previous_hash = model_hash;
  auto models = std::make_shared<ModelSet>(ModelSet{.has_power_flow = false});
  models->models.resize(grid.buses.size(), ChunkedModel("no hypothesis"));
  CoordinatorOutput output;
  get_leader().handle_models(now, models, output);
  run_for(3s);
  EXPECT_EQ(model_hash, previous_hash);
  EXPECT_EQ(std::ranges::count(get_leader().get_alarms(), "model_unsolved", &Alarm::id), 1);
}

TEST(CoverageAlarm, IsRaisedIfTheShedWouldComeTooLate) {
  Grid grid = make_small_grid();
  for (Unit& unit : grid.units) {
    unit.inertia_h_s = 0.8;
  }
  TestCluster cluster(grid);
  cluster.run_for(8s);
  const std::vector<Alarm> alarms = cluster.get_leader().get_alarms();
  EXPECT_EQ(std::ranges::count(alarms, "largest_unit_uncovered", &Alarm::id), 1);
}

TEST(CoverageAlarm, IsOnlyAWarningForAShortCutWithASafeNadir) {
  Grid grid = make_small_grid();
  grid.dispatches.front().output_mw = {40, 14, 20, 20, 20};  // Each feeder has 10 MW.
  TestCluster cluster(grid);
  cluster.run_for(8s);
  const std::vector<Alarm> alarms = cluster.get_leader().get_alarms();
  const auto alarm = std::ranges::find(alarms, "largest_unit_uncovered", &Alarm::id);
  ASSERT_NE(alarm, alarms.end());
  EXPECT_EQ(alarm->severity, AlarmSeverity::warning) << alarm->message;
}

TEST(CoverageAlarm, NeedsANewAcknowledgementWhenItSpreads) {
  Grid grid = make_small_grid();
  for (Unit& unit : grid.units) {
    unit.inertia_h_s = 0.8;
  }
  TestCluster cluster(grid);
  const auto is_acknowledged = [&] {
    const std::vector<Alarm> alarms = cluster.get_leader().get_latched_alarms();
    return alarms
        .at(std::ranges::find(alarms, "largest_unit_uncovered", &Alarm::id) - alarms.begin())
        .is_acknowledged;
  };
  cluster.run_for(20s);
  cluster.execute_command(AlarmAcknowledgement{"largest_unit_uncovered"});
  cluster.run_for(20s);
  EXPECT_TRUE(is_acknowledged());
  ShadowCommand command{.is_shadowed = true};
  for (std::uint32_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    command.feeders.push_back(FeederId{feeder});
  }
  cluster.execute_command(command);
  cluster.run_for(40s);
  EXPECT_FALSE(is_acknowledged());
}

TEST_F(Tables, OneOutlyingTripDoesNotReplaceTheInertia) {
  CoordinatorOutput output;
  get_leader().handle_trip_measurement({now.grid, {1.41, 0.03}}, output);
  run_for(6s);
  EXPECT_LT(header.inertia_factor(), 1.3);
  get_leader().handle_trip_measurement({now.grid, {1.41, 0.03}}, output);
  run_for(3s);
  EXPECT_NEAR(header.inertia_factor(), 1.41, 0.04);
}

TEST_F(Tables, DoNotScaleCorrectedNameplatesAgain) {
  CoordinatorOutput output;
  get_leader().handle_trip_measurement({now.grid, {1.2, 0.01}}, output);
  run_for(3s);
  ASSERT_NEAR(header.kinetic_energy_mw_s(), 1200, 5);
  for (Unit& unit : grid.units) {
    unit.inertia_h_s *= 1.2;
  }
  restart_all_nodes();
  run_until_table();
  EXPECT_NEAR(header.kinetic_energy_mw_s(), 1200, 5);
}

TEST(StoredInertia, DropsTheReactanceFactorIfALineIsCorrected) {
  Grid grid = load_grid();
  stored::Inertia inertia;
  inertia.add_parameters()->set_id(to_index(CommonParameter::line_reactance_factor));
  set_nameplates(grid, inertia);
  grid.lines.push_back(grid.lines[0]);
  EXPECT_EQ(get_inertia_or_prior(grid, inertia).parameters_size(), 1);
  grid.lines[0].reactance_pu *= 1.2;
  EXPECT_EQ(get_inertia_or_prior(grid, inertia).parameters_size(), 0);
}

TEST_F(Tables, IgnoreAnInertiaAboveTheNameplatesThatWasStoredWithoutAStepCheck) {
  CommittedState state = get_leader().get_state();
  state.inertia.emplace().set_factor(1.41);
  state.inertia->set_trip_count(1);
  EXPECT_EQ(read_model_inputs(grid, state).inertia_factor, 1);
  EXPECT_EQ(get_inertia_or_prior(grid, state.inertia).trip_count(), 1);
  state.inertia->set_has_step_check(true);
  EXPECT_EQ(read_model_inputs(grid, state).inertia_factor, 1.41);
}

}  // namespace
}  // namespace zomara
