#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/state/outage.hpp"

namespace zomara {
namespace {

struct ClosingLog : ArmedCluster {
  ClosingLog() {
    deliver_records({open_breaker(0)});
    run_for(5s);
    acknowledgements.clear();
  }

  /// Closes breaker 0, and returns the record of relay `reporter` without delivering it.
  wire::LogRecord close_breaker(std::uint32_t reporter = 0) {
    feeders[0].breaker.is_open = false;
    wire::LogRecord record;
    record.set_reporter(reporter);
    record.set_operation_count(feeders[0].breaker.operation_count);
    record.mutable_closing()->set_closed_ns(to_nanoseconds(now.grid));
    record.mutable_closing()->set_cause(reporter == 0 ? wire::CAUSE_EXTERNAL : wire::CAUSE_UNKNOWN);
    return record;
  }

  const CommittedState& get_state() const { return get_follower().get_state(); }
  const std::vector<LogEntry>& get_closings() const { return get_state().closings.get_entries(); }

  void trim_logs() {
    ASSERT_TRUE(execute_command(TrimCommand{now.grid - 60s, true}).outcome.is_accepted());
    restart_all_nodes();
    run_for(25s);
  }
};

TEST_F(ClosingLog, ListsAClosingOnceWhenTheLeaderFailsBeforeItAcknowledges) {
  const wire::LogRecord record = close_breaker();
  set_store_links(StoreLink::loses_responses);
  deliver_records({record, record});
  run_for(100ms);
  restart_all_nodes();
  run_until_table();
  ASSERT_TRUE(acknowledgements.empty());
  deliver_records({record});
  run_for(1s);
  EXPECT_TRUE(acknowledgements.at(0).is_closing());
  ASSERT_EQ(get_closings().size(), 1);
  EXPECT_EQ(find_outage(get_state(), get_closings()[0].record).get_duration_s(), 5);
  ASSERT_EQ(get_state().log.get_entries().size(), 1);
  EXPECT_EQ(get_state().log.get_entries()[0].record.cause(), wire::CAUSE_ADAPTIVE);
}

TEST_F(ClosingLog, CombinesANeighboursTimeWithTheRelaysLaterCause) {
  const GridTime closed_time = now.grid;
  deliver_records({close_breaker(1)});
  run_for(1s);
  wire::LogRecord record = close_breaker();
  record.mutable_closing()->clear_closed_ns();
  deliver_records({record});
  run_for(1s);
  ASSERT_EQ(get_closings().size(), 1);
  EXPECT_EQ(get_closings()[0].record.closing().cause(), wire::CAUSE_EXTERNAL);
  EXPECT_EQ(get_closings()[0].record.closing().closed_ns(), to_nanoseconds(closed_time));
}

TEST_F(ClosingLog, RecoversAClosingThatNoRelayHolds) {
  run_for(25s);
  EXPECT_TRUE(get_closings().empty());
  close_breaker();
  run_for(25s);
  ASSERT_EQ(get_closings().size(), 1);
  EXPECT_FALSE(find_outage(get_state(), get_closings()[0].record).is_timed());
}

TEST_F(ClosingLog, RecoversAClosingTenSecondsAfterANewLeadersFirstReading) {
  close_breaker();
  feeders[0].is_read = false;
  restart_all_nodes();
  run_for(4s);
  ASSERT_TRUE(find_leader_index());
  feeders[0].is_read = true;
  run_for(9s);
  EXPECT_TRUE(get_closings().empty());
  run_for(4s);
  EXPECT_EQ(get_closings().size(), 1);
}

TEST_F(ClosingLog, TrimKeepsTheOpeningOfARetainedClosingAndLogsNeitherAgain) {
  run_for(70s);
  const wire::LogRecord record = close_breaker();
  deliver_records({record});
  run_for(1s);
  trim_logs();
  EXPECT_EQ(find_outage(get_state(), get_closings().at(0).record).get_duration_s(), 75);
  run_for(60s);
  trim_logs();
  deliver_records({record});
  run_for(1s);
  EXPECT_TRUE(get_closings().empty());
  EXPECT_TRUE(get_state().log.get_entries().empty());
}

}  // namespace
}  // namespace zomara
