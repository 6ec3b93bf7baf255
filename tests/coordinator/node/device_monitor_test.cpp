#include "coordinator/node/device_monitor.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace zomara
