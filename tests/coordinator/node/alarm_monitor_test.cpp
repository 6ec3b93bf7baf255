#include "coordinator/node/alarm_monitor.hpp"

#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/node/server_monitor.hpp"

namespace zomara {
namespace {

using testing::IsEmpty;

struct AlarmLifecycle : ArmedCluster {
  AlarmLifecycle() { run_for(3s); }

  void simulate_relay_fault(wire::RelayAlarm alarm, Duration duration) {
    feeders[2].alarms = alarm;
    run_for(duration);
    feeders[2].alarms = 0;
    run_for(20s);
  }

  Alarm get_alarm(const std::string& id) const {
    const std::vector<Alarm> alarms = get_follower().get_latched_alarms();
    return alarms.at(std::ranges::find(alarms, id, &Alarm::id) - alarms.begin());
  }
};

TEST_F(AlarmLifecycle, StartUpLeavesNoAlarm) {
  restart_all_nodes();
  run_step();
  EXPECT_THAT(nodes[0].coordinator->get_latched_alarms(), IsEmpty());
  run_for(20s);
  EXPECT_THAT(get_follower().get_latched_alarms(), IsEmpty());
}

TEST_F(AlarmLifecycle, ClearedAlarmStaysAcrossARestartUntilAcknowledged) {
  feeders[1].alarms = wire::RELAY_ALARM_SENSOR;
  run_for(1s);
  feeders[1].alarms = 0;
  run_for(1s);
  restart_all_nodes();
  run_for(30s);
  EXPECT_THAT(get_follower().get_alarms(), IsEmpty());
  EXPECT_EQ(get_alarm("relay_sensor").feeders, std::vector{FeederId{1}});
  execute_command(AlarmAcknowledgement{"relay_sensor"});
  run_for(1s);
  EXPECT_THAT(get_follower().get_latched_alarms(), IsEmpty());
}

TEST_F(AlarmLifecycle, StoreOutageIsRecordedAfterItEnds) {
  const GridTime outage_time = now.grid;
  set_store_links(StoreLink::loses_requests);
  run_for(2s);
  frequency_hz = 49.5;
  run_for(1s);
  frequency_hz = 50;
  run_for(20s);
  set_store_links(StoreLink::connected);
  run_for(20s);
  EXPECT_FALSE(get_alarm("table_stale").is_active());
  EXPECT_LT(std::chrono::abs(get_alarm("frequency_abnormal").raised_time - outage_time - 2s), 1s);
}

TEST_F(AlarmLifecycle, RaisedTimeSurvivesARestartAndFollowsASecondCut) {
  const GridTime first_time = now.grid;
  deliver_records({open_breaker(0)});
  feeders[5].is_reporting = false;
  run_for(20s);
  const GridTime unreachable_time = get_alarm("relay_unreachable").raised_time;
  restart_all_nodes();
  run_for(20s);
  EXPECT_EQ(get_alarm("relay_unreachable").raised_time, unreachable_time);
  EXPECT_EQ(get_alarm("load_shed").raised_time, first_time);
  const GridTime second_time = now.grid;
  deliver_records({open_breaker(1)});
  run_for(2s);
  EXPECT_EQ(get_alarm("load_shed").raised_time, second_time);
  const auto& history = get_follower().get_state().alarm_history;
  ASSERT_EQ(history.size(), 1);
  EXPECT_EQ(to_grid_time(history[0].entries(0).raised_ns()), first_time);
}

TEST_F(AlarmLifecycle, IntermittentConditionIsOneOccurrence) {
  for (int index = 0; index < 30; ++index) {
    feeders[1].alarms ^= wire::RELAY_ALARM_SENSOR;
    run_for(1s);
  }
  const Alarm alarm = get_alarm("relay_sensor");
  EXPECT_GE(alarm.raised_time - alarm.first_raised_time, 27s);
  EXPECT_THAT(get_leader().get_state().alarm_history, IsEmpty());
}

TEST_F(AlarmLifecycle, TrippedUnitIsNamedUntilAcknowledged) {
  unit_output_mw[0] = 0;
  run_for(1100ms);  // One telemetry period.
  EXPECT_EQ(get_alarm("unit_0_tripped").message, grid.units[0].name + " tripped at 40.0 MW.");
  run_for(2s);
  restart_all_nodes();
  run_for(30s);
  EXPECT_TRUE(get_alarm("unit_0_tripped").is_active());
  execute_command(AlarmAcknowledgement{"unit_0_tripped"});
  run_for(5s);
  EXPECT_THAT(get_follower().get_latched_alarms(), IsEmpty());
}

TEST_F(AlarmLifecycle, RelaysNameAUnitUntilTelemetryCoversTheOpening) {
  has_telemetry = false;
  wire::LogRecord record = open_breaker(0);
  record.mutable_reason()->set_unit(2);
  deliver_records({record});
  run_for(1s);
  EXPECT_THAT(get_alarm("load_shed").message, testing::HasSubstr(grid.units[2].name));
  has_telemetry = true;
  run_for(3s);
  EXPECT_EQ(get_alarm("load_shed").message, "Feeders open: 1.");
}

TEST_F(AlarmLifecycle, UnreadOpenBreakerStaysOpenAcrossARestart) {
  deliver_records({open_breaker(0)});
  run_for(2s);
  feeders[0].is_reporting = feeders[0].is_read = false;
  restart_all_nodes();
  run_for(30s);
  EXPECT_TRUE(get_follower().get_last_known_positions()[0].is_open);
  EXPECT_TRUE(get_alarm("load_shed").is_active());
}

TEST(AlarmMonitor, StaysAcknowledgedIfTheLeaderRemovesAFeederFirst) {
  GridTime now{1000s};
  stored::AlarmList committed;
  stored::AlarmRecord& record = *committed.add_entries();
  record.set_alarm_id("load_shed");
  record.set_raised_ns(to_nanoseconds(now - 20s));
  record.set_acknowledged_ns(to_nanoseconds(now - 10s));
  record.set_active_feeders("\x03");
  AlarmMonitor follower;
  const auto set_feeders = [&](std::vector<FeederId> feeders) {
    now += 500ms;
    Alarm alarm{.id = "load_shed", .severity = AlarmSeverity{}};
    alarm.feeders = std::move(feeders);
    follower.set_conditions(now, {alarm}, true, committed, true);
  };
  set_feeders({FeederId{0}, FeederId{1}});
  record.set_active_feeders("\x01");
  EXPECT_TRUE(follower.rank_alarms(committed).at(0).is_acknowledged);
  set_feeders({FeederId{0}, FeederId{1}});
  EXPECT_TRUE(follower.rank_alarms(committed).at(0).is_acknowledged);
  set_feeders({FeederId{0}});
  set_feeders({FeederId{0}, FeederId{1}});
  EXPECT_FALSE(follower.rank_alarms(committed).at(0).is_acknowledged);
}

TEST(AlarmMonitor, KeepsAnAcknowledgementOfFormat1) {
  stored::AlarmList committed;
  stored::AlarmRecord& record = *committed.add_entries();
  record.set_alarm_id("relay_disk");
  record.set_acknowledged_by("Ana");
  record.set_acknowledged_ns(1);
  record.add_feeders(9);
  AlarmMonitor monitor;
  monitor.set_conditions(GridTime(1s), {}, false);
  monitor.set_conditions(GridTime(1h), {{.id = "relay_disk", .feeders = {FeederId{9}}}}, true);
  EXPECT_EQ(monitor.rank_alarms(committed).at(0).acknowledged_by, "Ana");
  monitor.set_conditions(GridTime(2h), {{.id = "relay_disk", .feeders = {FeederId{8}}}}, true);
  EXPECT_FALSE(monitor.rank_alarms(committed).at(0).is_acknowledged);
}

struct StoreAlarm : AlarmLifecycle {
  StoreAlarm() {
    run_members(2, 12);
    execute_command(AlarmAcknowledgement{"store_degraded"});
  }

  /// The first `member_count` of three store members send heartbeats.
  void run_members(std::uint32_t member_count, int duration_s) {
    for (int time_s = 0; time_s < duration_s; ++time_s) {
      for (const TestNode& node : nodes) {
        ServerMonitor& servers = node.coordinator->get_server_monitor();
        servers.set_nodes(now.grid, {{Role::store, 0}, {Role::store, 1}, {Role::store, 2}});
        for (std::uint32_t index = 0; index < member_count; ++index) {
          servers.add_heartbeat(now.grid, {Role::store, index}, BootId{1});
        }
      }
      run_for(1s);
    }
  }
};

TEST_F(StoreAlarm, StaysActiveAndAcknowledgedAcrossARestart) {
  restart_all_nodes();
  run_members(2, 3);
  for (int time_s = 0; time_s < 15; ++time_s) {
    run_members(2, 1);
    ASSERT_THAT(get_follower().get_alarms(),
                ElementsAre(testing::Field(&Alarm::is_acknowledged, true)));
  }
  run_members(3, 2);
  EXPECT_THAT(get_follower().get_latched_alarms(), IsEmpty());
}

TEST_F(StoreAlarm, IsRaisedAgainWhenASecondMemberFails) {
  run_members(1, 5);
  EXPECT_FALSE(get_alarm("store_degraded").is_acknowledged);
}

TEST_F(AlarmLifecycle, CommittedAlarmDoesNotProlongStartUp) {
  feeders[1].alarms = wire::RELAY_ALARM_DISK;
  run_for(2s);
  restart_all_nodes();
  run_for(5s);
  simulate_relay_fault(wire::RELAY_ALARM_SENSOR, 1s);
  EXPECT_FALSE(get_alarm("relay_sensor").is_active());
}

TEST_F(AlarmLifecycle, AlarmThatClearsDuringStartUpIsRecordedAndNeedsNoAcknowledgement) {
  feeders[1].is_reporting = false;
  restart_all_nodes();
  run_for(5s);
  feeders[2].alarms = wire::RELAY_ALARM_SENSOR;
  run_for(2s);
  feeders[2].alarms = 0;
  run_for(2s);
  feeders[1].is_reporting = true;
  run_for(20s);
  EXPECT_THAT(get_follower().get_latched_alarms(), IsEmpty());
  const CommittedState& state = get_follower().get_state();
  for (const auto& [id, feeder] :
       {std::pair("relay_unreachable", 1), std::pair("relay_sensor", 2)}) {
    const auto record =
        std::ranges::find(state.alarms.entries(), id, &stored::AlarmRecord::alarm_id);
    ASSERT_NE(record, state.alarms.entries().end()) << id;
    EXPECT_THAT(record->feeders(), testing::ElementsAre(feeder));
    EXPECT_GT(record->cleared_ns(), record->raised_ns());
    EXPECT_EQ(record->acknowledged_by(), "(start-up)");
  }
  simulate_relay_fault(wire::RELAY_ALARM_SENSOR, 1s);
  EXPECT_FALSE(get_alarm("relay_sensor").is_acknowledged);
  EXPECT_EQ(get_follower().get_state().alarm_history.size(), 1);
}

TEST_F(AlarmLifecycle, StuckBreakerIsRecordedDuringStartUp) {
  restart_all_nodes();
  simulate_relay_fault(wire::RELAY_ALARM_BREAKER_STUCK, 5s);
  EXPECT_FALSE(get_alarm("breaker_stuck").is_active());
}

TEST_F(AlarmLifecycle, TripAlarmOutlastsItsIncidentInAStoreOutage) {
  set_store_links(StoreLink::loses_requests);
  unit_output_mw[0] = 0;
  run_for(18s);
  EXPECT_THAT(nodes[0].coordinator->get_alarms(),
              Contains(testing::Field(&Alarm::id, "unit_0_tripped")));
  set_store_links(StoreLink::connected);
  run_for(20s);
  EXPECT_TRUE(get_alarm("unit_0_tripped").is_active());
  execute_command(AlarmAcknowledgement{"unit_0_tripped"});
  run_for(5s);
  EXPECT_THAT(get_follower().get_alarms(), IsEmpty());
}

TEST_F(AlarmLifecycle, AlarmsClearOnACoordinatorThatStartedWithoutTheStore) {
  restart_all_nodes();
  set_store_links(StoreLink::loses_requests);
  feeders[1].is_reporting = false;
  run_for(3s);
  const auto has_alarm = testing::Contains(testing::Field(&Alarm::id, "relay_unreachable"));
  EXPECT_THAT(nodes[0].coordinator->get_alarms(), has_alarm);
  feeders[1].is_reporting = true;
  run_for(2s);
  EXPECT_THAT(nodes[0].coordinator->get_alarms(), Not(has_alarm));
}

TEST_F(AlarmLifecycle, TripBeforeAnyCoordinatorHasLoadedTheStoreIsRecorded) {
  for (const auto& [unit, outage] : {std::pair(0, 18s), std::pair(1, 300s)}) {
    restart_all_nodes();
    set_store_links(StoreLink::loses_requests);
    run_for(5s);
    unit_output_mw[unit] = 0;
    run_for(outage);
    set_store_links(StoreLink::connected);
    run_for(30s);
    EXPECT_THAT(get_follower().get_alarms(),
                Contains(testing::Field(&Alarm::id, "unit_" + std::to_string(unit) + "_tripped")));
    EXPECT_EQ(get_follower().get_state().incidents.size(), unit + 1);
  }
}

TEST_F(AlarmLifecycle, TripBeforeTheStartIsRecordedOnceTheStoreIsLoaded) {
  unit_output_mw[0] = 0;
  restart_all_nodes();
  set_store_links(StoreLink::loses_requests);
  run_for(20s);
  set_store_links(StoreLink::connected);
  run_for(30s);
  EXPECT_TRUE(get_alarm("unit_0_tripped").is_active());
  EXPECT_EQ(get_follower().get_state().incidents.at(0).losses_size(), 1);
}

TEST_F(AlarmLifecycle, NewLeaderRecordsAnAlarmThatClearedInAStoreOutage) {
  const std::size_t leader = get_leader_index();
  set_store_links(StoreLink::loses_requests);
  run_for(2s);
  simulate_relay_fault(wire::RELAY_ALARM_SENSOR, 2s);
  set_store_links(StoreLink::connected);
  restart_node(leader);
  nodes[leader].store_link = StoreLink::loses_requests;
  run_for(10s);
  EXPECT_THAT(get_leader().get_latched_alarms(),
              Contains(testing::Field(&Alarm::id, "relay_sensor")));
}

TEST_F(AlarmLifecycle, BreakerStaysStuckAcrossRestartsUntilItMoves) {
  feeders[2].alarms = wire::RELAY_ALARM_BREAKER_STUCK;
  run_for(2s);
  execute_command(AlarmAcknowledgement{"breaker_stuck"});
  feeders[2].is_reporting = false;
  run_for(3s);
  feeders[2].is_reporting = true;
  feeders[2].alarms = 0;
  ++feeders[2].restart_count;
  restart_all_nodes();
  run_for(20s);
  EXPECT_TRUE(get_alarm("breaker_stuck").is_active());
  EXPECT_TRUE(get_alarm("breaker_stuck").is_acknowledged);
  deliver_records({open_breaker(2)});
  run_for(2s);
  EXPECT_THAT(get_follower().get_alarms(),
              Not(Contains(testing::Field(&Alarm::id, "breaker_stuck"))));
}

TEST(FaultBudget, OmitsRetiredFeeders) {
  Grid grid = make_small_grid();
  for (const std::size_t index : {8, 9, 10}) {
    grid.feeders[index].is_retired = true;
  }
  TestCluster cluster(grid);
  cluster.feeders[1].is_reporting = false;
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_leader().get_alarms(),
              Contains(testing::Field(&Alarm::message, testing::StartsWith("1 of 9 relays"))));
}

TEST_F(AlarmLifecycle, BlackoutIsNotASensorFault) {
  frequency_hz = 0;
  run_for(2s);
  for (MockFeeder& feeder : feeders) {
    feeder.alarms = wire::RELAY_ALARM_SENSOR;
  }
  run_for(2s);
  EXPECT_THAT(get_follower().get_alarms(),
              Not(Contains(testing::Field(&Alarm::id, "fault_budget_exceeded"))));
}

}  // namespace
}  // namespace zomara
