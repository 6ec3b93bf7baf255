#include "coordinator/node/device_monitor.hpp"

#include <gtest/gtest.h>

#include "common/protocol/outbox.hpp"
#include "test_cluster.hpp"

namespace zomara {
namespace {

TEST(FillBreakerStates, UnreadBreakerIsClosedIfTheShedAlarmClearedAfterItsOpening) {
  stored::LogBatch batch;
  wire::LogRecord& record = *batch.add_records();
  record.set_operation_count(1);
  record.set_opened_ns(2000);
  EventLog log(1);
  log.apply_batch(batch);
  const FleetState fleet(Grid{.feeders = {{.name = "F1"}}}, 1);
  AlarmRecords alarms;
  alarms.Add()->set_alarm_id("load_shed");
  for (const int cleared_ns : {1000, 3000}) {
    alarms[0].set_cleared_ns(cleared_ns);
    wire::BreakerStates states;
    states.add_breakers();
    ASSERT_TRUE(fill_breaker_states(log, fleet, alarms, states));
    EXPECT_EQ(states.breakers(0).operation_count(), 1);
    EXPECT_EQ(states.breakers(0).is_open(), cleared_ns < record.opened_ns());
  }
}

TEST(DeviceMonitor, AnswersWithTheCountersThatAnotherGatewayReported) {
  constexpr std::uint32_t large_value = 999'999'999;
  DeviceMonitor monitor;
  wire::BreakerStates report;
  for (std::uint32_t feeder = 99'000; feeder < 99'064; ++feeder) {
    wire::BreakerCounter& counter = *report.add_counters();
    counter.set_feeder(feeder);
    counter.set_operation_count(large_value);
    counter.set_is_open(true);
    counter.set_counter_id(large_value);
    counter.set_baseline_counter(65'535);
    counter.set_baseline_count(large_value);
  }
  EXPECT_FALSE(monitor.add_counters(report, 99'000));
  ASSERT_TRUE(monitor.add_counters(report, 100'000));
  constexpr int breaker_count = 24;  // A gateway's largest request.
  wire::Message message;
  wire::BreakerStates& response = *message.mutable_breaker_states();
  for (int index = 0; index < breaker_count; ++index) {
    response.add_breakers()->set_feeder(99'000 + index);
  }
  response.mutable_breakers(0)->set_operation_count(large_value + 1);
  monitor.fill_counters(response);
  EXPECT_EQ(response.breakers(0).operation_count(), large_value + 1);
  EXPECT_EQ(response.breakers(1).operation_count(), large_value);
  EXPECT_TRUE(response.breakers(1).is_open());
  EXPECT_EQ(response.counters_size(), breaker_count);
  EXPECT_LE(message.ByteSizeLong(), max_message_size);
}

TEST(DeviceMonitor, ReportedCounterOutlastsARestartOfEveryCoordinator) {
  TestCluster cluster;
  cluster.run_until_table();
  wire::Message report;
  wire::BreakerCounter& counter = *report.mutable_breaker_states()->add_counters();
  counter.set_feeder(3);
  counter.set_counter_id(7);
  for (const std::uint32_t operation_count : {0, 1}) {
    counter.set_operation_count(operation_count);
    counter.set_baseline_count(operation_count);
    counter.set_baseline_counter(500 + operation_count);
    cluster.deliver_message({Role::devices, 0}, report);
    cluster.run_for(1500ms);
  }
  cluster.execute_command(SettingsChange{.should_rotate = true});
  for (std::size_t index = 0; index < cluster.nodes.size(); ++index) {
    cluster.restart_node(index);
  }
  cluster.run_for(10s);
  wire::BreakerStates response;
  cluster.observe_message = [&](std::size_t /*sender*/, const wire::Message& message) {
    response.MergeFrom(message.breaker_states());
  };
  wire::Message request;
  request.mutable_breaker_states()->add_breakers()->set_feeder(3);
  cluster.deliver_message({Role::devices, 1}, request);
  ASSERT_EQ(response.counters_size(), 1);
  EXPECT_EQ(response.counters(0).SerializeAsString(), counter.SerializeAsString());
  EXPECT_EQ(response.breakers(0).operation_count(), 1);
}

}  // namespace
}  // namespace zomara
