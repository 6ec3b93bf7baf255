#include <algorithm>
#include <set>

#include "common/protocol/log_limits.hpp"
#include "relay/log/breaker_log.hpp"
#include "relay/node/relay_fixture.hpp"

namespace zomara {
namespace {

class ClosingLogTest : public RelayFixture {
 protected:
  /// Opens breaker `index`, and commits that opening.
  void log_opening(std::size_t index = own_index) {
    open_breaker(index);
    run_for(1500ms);
    acknowledge_record(list_sent_records().back());
    messages.clear();
  }

  std::vector<wire::LogRecord> list_closings() const {
    return list_sent_records(BreakerOperation::close);
  }

  void close_breaker(std::size_t index = own_index) {
    breakers[index].is_open = false;
    run_for(sample_period);
  }

  /// Opens the breaker by an order, and has the relay command its closing.
  void order_closing() {
    deliver_message(make_order(false, 0));
    log_opening();
    deliver_message(make_order(true, 1));
  }
};

TEST_F(ClosingLogTest, RecordsTheTimesOfAnOrderedClosing) {
  order_closing();
  const GridTime command_time = now.grid;
  run_for(60ms);
  EXPECT_TRUE(list_closings().empty());
  close_breaker();
  const wire::LogRecord record = list_closings().at(0);
  EXPECT_EQ(record.feeder(), own_feeder);
  EXPECT_EQ(record.operation_count(), 1);
  EXPECT_EQ(record.closing().cause(), wire::CAUSE_OPERATOR);
  EXPECT_EQ(record.closing().command_ns(), to_nanoseconds(command_time));
  EXPECT_EQ(record.closing().closed_ns(), to_nanoseconds(now.grid));
}

TEST_F(ClosingLogTest, RecordsTheTimeOfAClosingThatIsUnknownDuringItsTravel) {
  order_closing();
  unknown_breakers = 1U << own_index;
  run_for(600ms);
  unknown_breakers = 0;
  close_breaker();
  const wire::Closing closing = list_closings().at(0).closing();
  EXPECT_EQ(closing.cause(), wire::CAUSE_OPERATOR);
  EXPECT_EQ(closing.closed_ns(), to_nanoseconds(now.grid));
}

TEST_F(ClosingLogTest, OmitsTheTimeWhenAGatewayCorrectsTheStateOnItsOldDisk) {
  log_opening();
  close_breaker();
  run_for(1s);
  acknowledge_record(list_closings().at(0));
  messages.clear();
  unknown_breakers = 1U << own_index;
  breakers[own_index].is_open = true;
  run_for(100ms);
  unknown_breakers = 0;
  close_breaker();
  EXPECT_FALSE(std::ranges::any_of(list_closings(), has_operation_time));
}

TEST_F(ClosingLogTest, AttributesAnUncommandedClosingToAnExternalCause) {
  log_opening();
  close_breaker();
  EXPECT_EQ(list_closings().at(0).closing().cause(), wire::CAUSE_EXTERNAL);
}

TEST_F(ClosingLogTest, RecordsAClosingOntoAFaultThatNoSampleShows) {
  order_closing();
  open_breaker(own_index);
  run_for(sample_period);
  EXPECT_EQ(list_closings().at(0).operation_count(), 1);
  EXPECT_EQ(list_closings().at(0).closing().cause(), wire::CAUSE_OPERATOR);
  EXPECT_EQ(list_sent_records().at(0).operation_count(), 2);
  EXPECT_EQ(list_sent_records().at(0).cause(), wire::CAUSE_EXTERNAL);
}

TEST_F(ClosingLogTest, SendsTheRecordOnlyOnceSyncedButReportsThePositionAtOnce) {
  log_opening();
  disk_mode = DiskMode::stalled;
  close_breaker();
  run_for(1s);
  EXPECT_TRUE(list_closings().empty());
  EXPECT_EQ(reports.back().report.breaker, breakers[own_index]);
  complete_write(true);
  EXPECT_FALSE(list_closings().empty());
}

TEST_F(ClosingLogTest, ResendsTheDetailsAfterARestartUntilTheClosingIsAcknowledged) {
  order_closing();
  close_breaker();
  const wire::LogRecord record = list_closings().at(0);
  restart_relay();
  run_for(200ms);
  wire::LogRecord opening = record;
  opening.clear_closing();
  acknowledge_record(opening);
  messages.clear();
  run_for(1s);
  EXPECT_EQ(list_closings().at(0).SerializeAsString(), record.SerializeAsString());
  acknowledge_record(record);
  run_for(BreakerLog::max_cleanup_delay);
  restart_relay();
  run_for(2s);
  EXPECT_TRUE(list_closings().empty());
  EXPECT_FALSE(disk.contains("closing/11/1"));
}

TEST_F(ClosingLogTest, NeighbourLogsTheTimeForADeadRelay) {
  log_opening(0);
  close_breaker(0);
  const GridTime closed_time = now.grid;
  EXPECT_TRUE(list_closings().empty()) << "the breaker's own relay has the first turn";
  run_for(120ms);
  const wire::LogRecord record = list_closings().at(0);
  EXPECT_EQ(record.feeder(), first_feeder);
  EXPECT_EQ(record.closing().cause(), wire::CAUSE_UNKNOWN);
  EXPECT_EQ(record.closing().closed_ns(), to_nanoseconds(closed_time));
}

TEST_F(ClosingLogTest, NeighbourStillSendsItsTimeAfterARecordWithoutOneIsCommitted) {
  log_opening(0);
  close_breaker(0);
  wire::Message message;
  wire::LogKey& key = *message.mutable_log_acknowledgement()->add_keys();
  key.set_feeder(first_feeder);
  key.set_operation_count(1);
  key.set_reporter(first_feeder);
  key.set_is_closing(true);
  key.set_lacks_time(true);
  deliver_message(message);
  run_for(120ms);
  EXPECT_TRUE(list_closings().at(0).closing().has_closed_ns());
}

TEST_F(ClosingLogTest, OmitsTheTimeAfterTheBreakerWasUnread) {
  log_opening();
  unknown_breakers = 1U << own_index;
  run_for(1s);
  unknown_breakers = 0;
  close_breaker();
  EXPECT_FALSE(list_closings().at(0).closing().has_closed_ns());
}

TEST_F(ClosingLogTest, RecoversEveryClosingFromTheCounterOnAnEmptyDisk) {
  breakers[own_index] = {3, true};
  disk.clear();
  restart_relay();
  run_for(1s);
  std::set<std::uint32_t> counts;
  for (const wire::LogRecord& record : list_closings()) {
    counts.insert(record.operation_count());
    EXPECT_EQ(record.closing().ByteSizeLong(), 0);
  }
  EXPECT_EQ(counts, (std::set<std::uint32_t>{1, 2}));
}

}  // namespace
}  // namespace zomara
