#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/node/server_monitor.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::Field;

using Alarms = ArmedCluster;
using Incidents = ArmedCluster;
using History = ArmedCluster;

TEST_F(Alarms, AreAbsentWhenNormalAndRankedBySeverity) {
  run_for(2s);
  EXPECT_TRUE(get_follower().get_alarms().empty());
  feeders[1].alarms = wire::RELAY_ALARM_SENSOR | wire::RELAY_ALARM_BREAKER_STUCK;
  run_for(1s);
  EXPECT_THAT(get_follower().get_alarms(),
              ElementsAre(Field(&Alarm::id, "breaker_stuck"), Field(&Alarm::id, "relay_sensor")));
}

TEST_F(Alarms, StayAcknowledgedAcrossLeadersUntilTheySpreadOrClear) {
  const auto is_acknowledged_later = [&] {
    run_for(4s);
    return get_follower().get_alarms().at(0).is_acknowledged;
  };
  feeders[1].is_reporting = false;
  EXPECT_FALSE(is_acknowledged_later());
  execute_command(AlarmAcknowledgement{"relay_unreachable"});
  restart_all_nodes();
  EXPECT_TRUE(is_acknowledged_later());
  feeders[2].is_reporting = false;
  EXPECT_FALSE(is_acknowledged_later());
  feeders[1].is_reporting = feeders[2].is_reporting = true;
  run_for(2s);
  execute_command(AlarmAcknowledgement{"relay_unreachable"});
  EXPECT_EQ(execute_command(AlarmAcknowledgement{"relay_unreachable"}).outcome.reason(),
            "alarm_not_active");
  feeders[1].is_reporting = false;
  EXPECT_FALSE(is_acknowledged_later());
}

TEST_F(Alarms, NameASilentServerAndOneInACrashLoop) {
  Coordinator& node = get_follower();
  ServerMonitor& servers = node.get_server_monitor();
  servers.set_nodes(now.grid, {{Role::store, 0}, {Role::store, 1}, {Role::bus, 7}});
  const auto run_store = [&](int duration_s, int uptime_s) {
    for (int time_s = 0; time_s < duration_s; ++time_s) {
      servers.add_heartbeat(now.grid, {Role::store, 0}, BootId{1});
      servers.add_heartbeat(now.grid, {Role::store, 1}, to_id<BootId>(1 + time_s / uptime_s));
      run_for(1s);
    }
  };
  run_store(9, 100);
  EXPECT_TRUE(node.get_alarms().empty());
  run_store(20, 5);
  EXPECT_THAT(node.get_alarms(),
              ElementsAre(Field(&Alarm::message, testing::EndsWith(": store:1.")),
                          Field(&Alarm::message, testing::EndsWith(": bus:7."))));
  servers.is_store_full = true;
  run_store(12, 100);
  EXPECT_THAT(node.get_alarms(), testing::Contains(Field(&Alarm::id, "store_full")));
  EXPECT_TRUE(servers.list_failed_nodes(now.grid, Role::store).empty());
}

TEST_F(Alarms, NameARestartedConcentratorAndAHostWithoutASupervisor) {
  constexpr NodeId concentrator{Role::concentrator, 0};
  Coordinator& node = get_follower();
  ServerMonitor& servers = node.get_server_monitor();
  servers.set_nodes(now.grid, {concentrator});
  servers.add_heartbeat(now.grid, concentrator, BootId{1});
  servers.mark_unsupervised(now.grid, concentrator);
  const auto run_concentrator = [&](int duration_s) {
    for (int time_s = 0; time_s < duration_s; ++time_s) {
      servers.add_heartbeat(now.grid, concentrator, BootId{2});
      run_for(1s);
    }
  };
  run_concentrator(2);
  EXPECT_THAT(node.get_alarms(),
              testing::UnorderedElementsAre(Field(&Alarm::id, "concentrator_0_unreachable"),
                                            Field(&Alarm::id, "supervisor_down")));
  run_concentrator(10);
  EXPECT_TRUE(node.get_alarms().empty());
}

TEST_F(Alarms, AreCriticalOnceMoreThanATenthOfTheRelaysHaveFailed) {
  feeders[1].is_reporting = false;
  run_for(4s);
  EXPECT_THAT(get_follower().get_alarms(),
              ElementsAre(Field(&Alarm::severity, AlarmSeverity::warning)));
  feeders[2].alarms = wire::RELAY_ALARM_SENSOR;
  run_for(1s);
  EXPECT_EQ(get_follower().get_alarms().at(0).id, "fault_budget_exceeded");
}

TEST_F(Alarms, ReportACounterThatWouldReuseArchivedLogKeys) {
  deliver_records({open_breaker(0)});
  run_for(1s);
  feeders[0].breaker.is_open = false;
  run_for(130s);
  ASSERT_EQ(execute_command(TrimCommand{now.grid - 65s}).status, CommandStatus::accepted);
  run_for(1s);
  ASSERT_TRUE(get_leader().get_state().log.get_entries().empty());
  EXPECT_EQ(std::ranges::count(get_leader().get_alarms(), "breaker_counter_reset", &Alarm::id), 0);
  feeders[0].breaker = {};
  run_for(3s);
  EXPECT_EQ(std::ranges::count(get_leader().get_alarms(), "breaker_counter_reset", &Alarm::id), 1);
}

TEST_F(Alarms, ReportACounterThatWouldReuseLogKeys) {
  deliver_records({open_breaker(0)});
  run_for(1s);
  feeders[0].breaker = {};
  run_for(3s);
  EXPECT_THAT(get_follower().get_alarms(), ElementsAre(Field(&Alarm::id, "breaker_counter_reset")));
}

TEST_F(Incidents, AreStoredOnceAlthoughTheLeaderFails) {
  run_for(10s);
  const GridTime onset = now.grid;
  const std::uint64_t version = header.version();
  unit_output_mw[0] = 0;
  frequency_hz = 49.5;
  deliver_records({open_breaker(0)});
  run_for(2s);
  frequency_hz = 50;
  unit_output_mw[1] = 0;
  for (int failure = 0; failure < 3; ++failure) {
    const std::size_t leader = get_leader_index();
    nodes[leader].store_link = StoreLink::loses_requests;
    run_for(8s);
    nodes[leader].store_link = StoreLink::connected;
  }
  const auto& incidents = get_leader().get_state().incidents;
  ASSERT_EQ(incidents.size(), 1);
  EXPECT_LE(std::chrono::abs(to_grid_time(incidents[0].onset_ns()) - onset), 100ms);
  EXPECT_EQ(incidents[0].table_version(), version);
  EXPECT_EQ(incidents[0].nadir_hz(), 49.5);
  ASSERT_EQ(incidents[0].losses_size(), 2);
  EXPECT_EQ(incidents[0].losses(0).output_mw(), 40);
  EXPECT_GE(incidents[0].trace().mean_hz_size() * sample_period, 16s);
}

TEST_F(History, HasEveryMinuteAcrossARestartAndMarksEstimates) {
  step = 100ms;
  run_for(89s);
  feeders[0].load_mw = 20;
  unit_output_mw[1] += 10;
  feeders[1].is_reporting = false;
  restart_all_nodes();
  run_for(95s);
  const LoadHistory& history = get_follower().get_state().load_history;
  const std::vector<LoadPoint> points = history.get_points(FeederId{0}, {}, now.grid);
  ASSERT_EQ(points.size(), 3);
  EXPECT_NEAR(points[0].load_mw, 10, 0.01);
  EXPECT_NEAR(points[1].load_mw, 15, 0.3);
  EXPECT_NEAR(points[2].load_mw, 20, 0.01);
  EXPECT_FALSE(points[2].is_estimated);
  EXPECT_TRUE(history.get_points(FeederId{1}, {}, now.grid).at(2).is_estimated);
}

TEST_F(History, EstimatesALongSilentFeederFromYesterday) {
  step = 100ms;
  feeders[0].load_mw = 17;
  unit_output_mw[1] += 7;
  run_for(3min);
  feeders[0].load_mw = 10;
  unit_output_mw[1] -= 7;
  advance_clock(24h - 3min);
  run_for(10s);
  feeders[0].is_reporting = false;
  run_for(80s);
  EXPECT_NEAR(rows[0].load_mw(), 17, 0.01);
}

// The clock skips most of each minute. benchmarks/coordinator runs every table of the week.
TEST_F(History, AndTheStoreStopGrowingAfterAWeek) {
  step = 500ms;
  const auto run_days = [&](int day_count) {
    for (int minute = 0; minute < day_count * 24 * 60; ++minute) {
      advance_clock(58s);
      run_for(2s);
    }
  };
  run_days(7);
  const std::size_t size_bytes = store.get_size_bytes();
  const std::size_t entry_count = store.get_entries().size();
  run_days(1);
  EXPECT_EQ(store.get_entries().size(), entry_count);
  EXPECT_LT(store.get_size_bytes(), 1.01 * size_bytes);  // Version numbers take more bytes.

  step = 20ms;
  restart_all_nodes();
  run_until_table();
  const CommittedState& state = get_leader().get_state();
  EXPECT_EQ(state.load_history.minutes.size(), 7 * 24 * 60);
  EXPECT_EQ(state.tables.rows.size(), 5'000);
  EXPECT_EQ(state.tables.records.size(), 5'000);
}

}  // namespace
}  // namespace zomara
