#include <gtest/gtest-spi.h>

#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/node/server_monitor.hpp"
#include "coordinator/switching/interlocks.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

struct Leadership : ArmedCluster {
  Duration get_longest_commit_gap() const {
    const auto versions = get_leader().get_state().tables.list_versions();
    Duration longest{};
    for (std::size_t index = 1; index < versions.size(); ++index) {
      longest =
          std::max(longest, versions[index].committed_time - versions[index - 1].committed_time);
    }
    return longest;
  }

  void expect_no_message_from(std::size_t index) {
    observe_message = [index](std::size_t sender, const wire::Message&) {
      EXPECT_NE(sender, index);
    };
  }
};

TEST(FirstElection, SendsATableWithinOneSecond) {
  TestCluster cluster;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.header.version(), 1);
}

TEST_F(Leadership, StaysWithOneNodeWithoutFaults) {
  run_for(60s);
  EXPECT_EQ(get_follower().get_status(now).term, 1);
  EXPECT_EQ(get_follower().get_status(now).leader_index, get_leader_index());
  EXPECT_LT(get_longest_commit_gap(), 1s);
}

TEST_F(Leadership, MovesToANodeThatReceivesTelemetry) {
  run_for(1s);
  const std::size_t former_index = get_leader_index();
  nodes[former_index].receives_telemetry = false;
  run_for(9s);
  EXPECT_NE(get_leader_index(), former_index);
  EXPECT_LT(get_longest_commit_gap(), 2s);
}

TEST_F(Leadership, ChangesOnceWhenNoNodeReceivesTelemetry) {
  run_for(1s);
  has_telemetry = false;
  run_for(60s);
  EXPECT_EQ(get_leader().get_status(now).term, 2);
  EXPECT_LT(get_longest_commit_gap(), 2s);
}

TEST_F(Leadership, SurvivesTheLossOfBothLeaders) {
  run_for(760ms);
  nodes[get_leader_index()].coordinator.reset();
  set_store_links(StoreLink::loses_requests);
  run_for(1500ms);
  set_store_links(StoreLink::connected);
  run_until_table();
  EXPECT_LT(get_longest_commit_gap(), 3500ms);
}

TEST_F(Leadership, ElectionOverlapsAStoreElectionThatHidTheLastWrite) {
  run_for(1s);
  const std::size_t leader = get_leader_index();
  set_store_links(StoreLink::loses_requests);
  nodes[leader].store_link = StoreLink::connected;
  run_until_table();
  nodes[leader].is_paused = true;
  run_for(900ms);
  set_store_links(StoreLink::connected);
  run_until_table();
  EXPECT_LT(get_longest_commit_gap(), 1900ms);
}

TEST_F(Leadership, IgnoresTheExitOfAFollower) {
  run_for(1s);
  const std::size_t follower = (get_leader_index() + 1) % nodes.size();
  nodes[follower].coordinator.reset();
  report_exit(follower);
  run_for(3s);
  EXPECT_EQ(get_leader().get_status(now).term, 1);
}

TEST_F(Leadership, SurvivesAStoreElectionWithoutANewTerm) {
  run_for(1s);
  set_store_links(StoreLink::loses_requests);
  run_for(1500ms);
  set_store_links(StoreLink::connected);
  run_for(2s);
  EXPECT_EQ(get_leader().get_status(now).term, 1);
}

TEST_F(Leadership, SendsTablesThroughAStoreSlowerThanTheFirstTimeout) {
  store_latency = 700ms;
  run_for(20s);
  EXPECT_GT(header.version(), 20);
}

TEST_F(Leadership, DatesARepeatedWriteByItsLastAttempt) {
  set_store_links(StoreLink::loses_requests);
  run_for(3s);
  const GridTime recovery_time = now.grid;
  set_store_links(StoreLink::connected);
  run_for(3s);
  EXPECT_GE(get_follower().get_state().tables.list_versions().at(1).committed_time, recovery_time);
}

TEST_F(Leadership, SendsNoTableThatTheStoreDidNotConfirm) {
  set_store_links(StoreLink::loses_responses);
  run_for(10s);
  EXPECT_EQ(header.version(), 1);
}

TEST_F(Leadership, PausedLeaderSignsNothingWhenItsResponseArrives) {
  const std::size_t leader = get_leader_index();
  const std::string next_key = get_record_key(Stream::table_rows, 1);
  ASSERT_TRUE(run_until([&] { return store.get_entries().contains(next_key); }));
  nodes[leader].is_paused = true;
  expect_no_message_from(leader);
  run_for(3s);
  nodes[leader].is_paused = false;
  run_for(3s);
  EXPECT_NE(get_leader_index(), leader);
  EXPECT_EQ(nodes[leader].coordinator->get_status(now).term, 2);
  EXPECT_TRUE(std::ranges::is_sorted(nodes[leader].coordinator->get_state().tables.records, {},
                                     &stored::TableRecord::committed_ns));
}

TEST_F(Leadership, DelayedWriteOfADeposedLeaderChangesNothing) {
  nodes[get_leader_index()].store_link = StoreLink::holds_requests;
  run_for(4s);
  const MemoryStore::Entries expected = store.get_entries();
  apply_held_requests();
  EXPECT_EQ(store.get_entries(), expected);
}

TEST_F(Leadership, LeaderThatHearsNoConcentratorYieldsWithoutDisarming) {
  const std::size_t leader = get_leader_index();
  nodes[leader].hears_concentrators = false;
  run_for(5s);
  EXPECT_NE(get_leader_index(), leader);
  for (const stored::TableRecord& record : get_leader().get_state().tables.records) {
    EXPECT_EQ(record.armed_count(), 11);
  }
}

TEST_F(Leadership, RestartedNodesContinueTheVersionsWithoutTelemetry) {
  run_for(20s);
  const std::uint64_t version = header.version();
  has_telemetry = false;
  restart_all_nodes();
  run_until_table();
  EXPECT_GT(header.version(), version);
  EXPECT_EQ(header.unit_output_mw(0), 40);
}

TEST_F(Leadership, RefusesAStoreWrittenForOtherFeeders) {
  std::swap(grid.feeders[0].name, grid.feeders[1].name);
  restart_all_nodes();
  const MemoryStore::Entries expected = store.get_entries();
  run_for(5s);
  EXPECT_EQ(store.get_entries(), expected);
  EXPECT_THAT(nodes[0].coordinator->get_status(now).storage_error, HasSubstr("feeders.csv"));
  EXPECT_FALSE(nodes[0].coordinator->get_status(now).is_synchronized);
}

TEST_F(Leadership, ArmsAnAppendedFeederWithTheNextOrder) {
  grid.substations[0].feeders.push_back(FeederId{12});
  grid.feeders.push_back({"F12", "F12", SubstationId{0}, 4, BusId{0}, 5, 1, "new", 0.5});
  feeders.push_back({5});
  restart_all_nodes();
  run_until_table();
  EXPECT_TRUE(rows[12].positions(0).is_blocked());
  run_for(70s);
  ASSERT_EQ(rows[12].positions_size(), 1);
  EXPECT_FALSE(rows[12].positions(0).is_blocked());
  EXPECT_EQ(rows[12].positions(0).rank(), 4);
}

TEST_F(Leadership, CoordinatorsGainAFeederInTurnAndEachCanAlwaysReadTheStore) {
  Grid extended_grid = grid;
  extended_grid.substations[0].feeders.push_back(FeederId{12});
  extended_grid.feeders.push_back({"F12", "F12", SubstationId{0}, 4, BusId{0}, 5, 1, "new", 0.5});
  rows.resize(extended_grid.feeders.size());
  for (std::size_t count = 1; count <= nodes.size(); ++count) {
    const std::size_t index = get_leader_index();
    restart_node(index, &extended_grid);
    report_exit(index);
    ASSERT_TRUE(run_until([&] { return find_leader_index().has_value(); }, 3s));
    run_for(3s);
    EXPECT_EQ(get_leader().get_config().grid == &extended_grid, count == nodes.size());
    for (const TestNode& node : nodes) {
      EXPECT_TRUE(node.coordinator->get_status(now).is_synchronized);
    }
  }
}

TEST_F(Leadership, RetiredFeederKeepsItsLogAndIsDisarmedWithoutAnAlarm) {
  deliver_records({open_breaker(0)});
  run_for(2s);
  grid.feeders[0].is_retired = true;
  grid.feeders[0].is_sheddable = feeders[0].is_reporting = feeders[0].is_read = false;
  restart_all_nodes();
  run_for(40s);
  EXPECT_NE(get_leader().get_state().log.find_entry(FeederId{0}, 1), nullptr);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_DISARMED);
  EXPECT_EQ(get_leader().get_fleet().get_view(now.grid).value().unknown, std::vector{FeederId{0}});
  EXPECT_TRUE(check_log_complete(get_leader().make_switching_context(now),
                                 get_leader().get_switching_state())
                  .is_satisfied);
  for (const Alarm& alarm : get_leader().get_alarms()) {
    EXPECT_EQ(alarm.id, "load_shed");  // It is listed until it is acknowledged.
  }
}

TEST_F(Leadership, RetiredFeederHasNoEstimatedLoad) {
  grid.feeders[0].is_retired = true;
  grid.feeders[0].is_sheddable = feeders[0].is_reporting = feeders[0].is_read = false;
  restart_all_nodes();
  run_for(40s);
  EXPECT_EQ(rows[0].load_mw(), 0);
  EXPECT_EQ(header.load_mw(), 110);
}

TEST_F(Leadership, RestartedCoordinatorIgnoresAScanThatCannotSupplyTheMeasuredLoad) {
  for (const StoreLink link : {StoreLink::connected, StoreLink::loses_responses}) {
    SCOPED_TRACE(static_cast<int>(link));
    const double expected_mw_s = header.kinetic_energy_mw_s();
    has_telemetry = false;
    restart_all_nodes();
    set_store_links(link);
    run_for(2s);
    has_telemetry = true;
    const std::vector<double> true_output_mw = std::exchange(unit_output_mw, {40, 0, 0, 0, 0});
    run_for(2s);
    set_store_links(StoreLink::connected);
    run_until_table();
    run_for(2s);
    EXPECT_EQ(header.kinetic_energy_mw_s(), expected_mw_s);
    unit_output_mw = true_output_mw;
    run_for(10s);
  }
}

TEST_F(Leadership, RestartedCoordinatorIgnoresADefaultScanThatPrecedesTheRelays) {
  const double expected_mw_s = header.kinetic_energy_mw_s();
  const auto set_relays_running = [&](bool is_running) {
    for (MockFeeder& feeder : feeders) {
      feeder.is_reporting = feeder.is_read = is_running;
    }
  };
  set_relays_running(false);
  unit_output_mw = {40, 0, 0, 0, 0};
  restart_all_nodes();
  run_for(4s);
  set_relays_running(true);
  run_for(5s);
  run_until_table();
  EXPECT_EQ(header.kinetic_energy_mw_s(), expected_mw_s);
}

TEST_F(Leadership, FollowsAStoreRestoredFromABackup) {
  const MemoryStore backup = store;
  deliver_records({open_breaker(0)});
  run_for(10s);
  store = backup;
  run_for(5s);
  EXPECT_TRUE(get_leader().get_state().log.get_entries().empty());
  EXPECT_TRUE(get_follower().get_state().log.get_entries().empty());
}

struct MissedTables : Leadership {
  /// Runs for `duration_s` while the concentrators receive tables. Returns the number of elections.
  std::uint64_t count_elections(int duration_s) {
    const std::uint64_t term = get_leader().get_status(now).term;
    wire::Message message;
    for (int second = 0; second < duration_s; ++second) {
      ++(*message.mutable_node_counters()->mutable_counters())["table_slices_received"];
      deliver_message({Role::concentrator, 0}, message);
      deliver_message({Role::concentrator, 1}, message);
      run_for(1s);
    }
    run_until([&] { return find_leader_index().has_value(); });
    return get_leader().get_status(now).term - term;
  }
};

TEST_F(MissedTables, LeaderStaysIfOnlyTheRelaysMissItsTables) {
  run_for(3s);
  for (MockFeeder& feeder : feeders) {
    feeder.table_version = header.version();
    feeder.table_age = 3s;
  }
  EXPECT_EQ(count_elections(20), 0);
}

TEST_F(MissedTables, LeaderResignsIfARelayRejectsItsSignature) {
  run_for(3s);
  feeders[0].table_version = header.version();
  feeders[0].table_age = 3s;
  feeders[0].alarms = wire::RELAY_ALARM_TABLE_REJECTED;
  const std::uint64_t election_count = count_elections(30);
  EXPECT_GE(election_count, 1);
  EXPECT_LE(election_count, 3);
}

TEST_F(MissedTables, RejectedLeaderResignsAgainWhenOtherCoordinatorsReturn) {
  run_for(3s);
  const std::size_t first_index = get_leader_index();
  feeders[0].table_version = header.version();
  feeders[0].table_age = 3s;
  feeders[0].alarms = wire::RELAY_ALARM_TABLE_REJECTED;
  const auto set_followers_paused = [&](bool is_paused) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      nodes[index].is_paused = is_paused && index != first_index;
    }
  };
  set_followers_paused(true);
  EXPECT_GE(count_elections(12), 1);
  set_followers_paused(false);
  EXPECT_TRUE(
      run_until([&] { return find_leader_index().value_or(first_index) != first_index; }, 15s));
}

TEST_F(Leadership, CoordinatorWithAnUnsharedClockDoesNotLead) {
  const auto set_permissions = [&](bool may_lead) {
    for (TestNode& node : nodes) {
      node.coordinator->get_server_monitor().may_lead = may_lead;
    }
  };
  set_permissions(false);
  run_for(5s);
  EXPECT_FALSE(run_until([&] { return find_leader_index().has_value(); }, 10s));
  set_permissions(true);
  EXPECT_TRUE(run_until([&] { return find_leader_index().has_value(); }, 5s));
}

TEST_F(Leadership, LeaderWithAnUnsharedClockTakesCommandsAndPlansNoTable) {
  const auto set_permissions = [&](bool may_plan_tables) {
    for (TestNode& node : nodes) {
      node.coordinator->get_server_monitor().may_plan_tables = may_plan_tables;
    }
  };
  set_permissions(false);
  run_for(20s);
  const std::uint64_t version = get_leader().get_state().tables.get_newest_version();
  EXPECT_EQ(execute_command(TagCommand{.feeders = {FeederId{0}}, .is_tagged = true}).status,
            CommandStatus::accepted);
  run_for(5s);
  EXPECT_EQ(get_leader().get_state().tables.get_newest_version(), version);
  set_permissions(true);
  run_for(1s);
  EXPECT_GT(get_leader().get_state().tables.get_newest_version(), version);
}

TEST_F(Leadership, LeaderWithAnUnsharedClockRefusesAFieldCheck) {
  feeders[4].is_read = false;
  run_for(3s);
  const FieldCheckCommand check{SubstationId{1}};
  get_leader().get_server_monitor().may_plan_tables = false;
  EXPECT_EQ(execute_command(check).outcome.reason(), "clock_unconfirmed");
  get_leader().get_server_monitor().may_plan_tables = true;
  EXPECT_EQ(execute_command(check).status, CommandStatus::accepted);
}

TEST_F(Leadership, RestartWithAnEarlierClockDiscardsConfirmationsFromTheFuture) {
  run_for(35s);
  deliver_records({open_breaker(0)});
  run_for(31s);
  ASSERT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::accepted);
  execute_command(AbortCommand{});
  feeders[4].is_read = false;
  run_for(20s);
  ASSERT_EQ(execute_command(FieldCheckCommand{SubstationId{1}}).status, CommandStatus::accepted);
  const auto restart_after_clock_step = [&](Duration clock_step) {
    now.grid += clock_step;
    restart_all_nodes();
    run_for(10s);
    return get_leader().get_switching_state();
  };
  const wire::SwitchingState kept_state = restart_after_clock_step(0s);
  EXPECT_EQ(kept_state.field_checks_size(), 1);
  EXPECT_GT(kept_state.log_confirmed_ns(), 0);
  const wire::SwitchingState corrected_state = restart_after_clock_step(-1h);
  EXPECT_EQ(corrected_state.field_checks_size(), 0);
  EXPECT_EQ(corrected_state.log_confirmed_ns(), 0);
}

TEST_F(Leadership, EventCursorIsNeverAheadOfACorrectedClock) {
  const GridTime write_time = get_leader().find_write_time().value();
  CoordinatorOutput output;
  get_leader().advance_event_cursor("ems", write_time, output);
  run_for(2s);
  EXPECT_EQ(get_follower().find_event_cursor("ems"), write_time);
  now.grid -= 1h;
  restart_all_nodes();
  run_for(10s);
  EXPECT_LT(get_follower().find_event_cursor("ems").value(), now.grid);
}

TEST_F(Leadership, DefaultScanIsRefusedBeforeTheStoreIsRead) {
  const auto is_scan_refused = [&](StoreLink link, float other_mw = 0) {
    restart_all_nodes();
    set_store_links(link);
    run_for(2s);
    wire::UnitTelemetry scan;
    scan.set_measured_ns(to_nanoseconds(now.grid));
    for (const float output_mw : {40.0F, other_mw, other_mw, 0.0F, 0.0F}) {
      scan.add_is_online(output_mw != 0);
      scan.add_output_mw(output_mw);
    }
    CoordinatorOutput output;
    return nodes[0].coordinator->handle_telemetry(now, scan, output).has_value();
  };
  has_telemetry = false;
  EXPECT_TRUE(is_scan_refused(StoreLink::connected));
  EXPECT_TRUE(is_scan_refused(StoreLink::loses_responses));
  EXPECT_FALSE(is_scan_refused(StoreLink::loses_responses, 20));
}

TEST_F(Leadership, TablesContinueAfterARestartWithAnEarlierClock) {
  run_for(3s);
  execute_command(SettingsChange{.feeders = {FeederId{0}}, .continuity_price = 9});
  run_for(2s);
  const std::uint64_t version = get_leader().get_state().tables.get_newest_version();
  now.grid -= 1h;
  unit_output_mw[0] -= 10;
  unit_output_mw[1] += 10;
  restart_all_nodes();
  run_for(10s);
  EXPECT_GT(header.version(), version + 1);
  EXPECT_LT(std::chrono::abs(now.grid - to_grid_time(header.planned_ns())), 1s);
  for (const TestNode& node : nodes) {
    const TableArchive& tables = node.coordinator->get_state().tables;
    EXPECT_TRUE(std::ranges::is_sorted(tables.records, {}, &stored::TableRecord::committed_ns));
    EXPECT_NEAR(read_unit_state(tables.rows.back()).output_mw.at(0), unit_output_mw[0], 0.1);
    EXPECT_EQ(tables.get_current_ranking(now.grid).back().feeder, FeederId{0});
  }
}

TEST_F(Leadership, RestoreIsAcceptedAfterARestartWithAnEarlierClock) {
  run_for(3s);
  deliver_records({open_breaker(0)});
  unit_output_mw[1] += std::exchange(unit_output_mw[0], 0);
  run_for(2s);
  ASSERT_EQ(get_leader().get_state().open_incident.losses_size(), 1);
  now.grid -= 1h;
  restart_all_nodes();
  run_for(20s);
  EXPECT_EQ(execute_command(RestoreCommand{}).outcome.reason(), "frequency_not_steady");
  run_for(15s);
  EXPECT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::accepted);
}

TEST_F(Leadership, IncidentsAndAlarmsContinueAfterARestartWithAnEarlierClock) {
  run_for(3s);
  deliver_records({open_breaker(0)});
  run_for(2s);
  now.grid -= 1h;
  restart_all_nodes();
  run_for(20s);
  const GridTime opening_time = now.grid;
  deliver_records({open_breaker(1)});
  run_for(15s);
  const auto check_incidents = [&] {
    const auto& incidents = get_leader().get_state().incidents;
    ASSERT_EQ(incidents.size(), 2);
    EXPECT_LT(std::chrono::abs(to_grid_time(incidents[1].onset_ns()) - opening_time), 1s);
  };
  check_incidents();
  for (const stored::AlarmRecord& alarm : get_leader().get_state().alarms.entries()) {
    EXPECT_LE(std::max(alarm.raised_ns(), alarm.cleared_ns()), to_nanoseconds(now.grid));
  }
  now.grid += 1h;
  restart_all_nodes();
  run_for(15s);
  check_incidents();
}

TEST_F(Leadership, OrdersExpireAndSwitchingContinuesAfterARestartWithAnEarlierClock) {
  run_for(3s);
  ASSERT_EQ(execute_command(ManualShedCommand{.feeders = {FeederId{0}}}).status,
            CommandStatus::accepted);
  ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
  now.grid -= 1h;
  restart_all_nodes();
  switch_orders.clear();
  run_for(20s);
  EXPECT_TRUE(switch_orders.empty());
  EXPECT_NE(get_leader().get_switching_state().manual_shed().status(), wire::PROGRAM_RUNNING);
  ASSERT_EQ(execute_command(ManualShedCommand{.feeders = {FeederId{1}}}).status,
            CommandStatus::accepted);
  ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
  EXPECT_EQ(switch_orders.front().feeder(), 1);
}

TEST_F(Leadership, LeaderWhoseTablesDoNotArriveResignsWithoutALoop) {
  run_for(3s);
  const std::size_t first_index = get_leader_index();
  for (MockFeeder& feeder : feeders) {
    feeder.table_version = header.version();
    feeder.table_age = 3s;
  }
  EXPECT_TRUE(
      run_until([&] { return find_leader_index().value_or(first_index) != first_index; }, 5s));
  run_for(15s);
  const std::size_t last_index = get_leader_index();
  EXPECT_FALSE(run_until([&] { return find_leader_index() != last_index; }, 15s));
}

}  // namespace
}  // namespace zomara
