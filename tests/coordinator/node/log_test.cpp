#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/node/log_queue.hpp"

namespace zomara {
namespace {

struct ReplicatedLog : ArmedCluster {
  const std::vector<LogEntry>& get_entries() const {
    return get_follower().get_state().log.get_entries();
  }
};

TEST_F(ReplicatedLog, AcknowledgesOnlyAfterTheCommit) {
  set_store_links(StoreLink::loses_requests);
  deliver_records({open_breaker(0)});
  run_for(800ms);
  EXPECT_TRUE(acknowledgements.empty());
  set_store_links(StoreLink::connected);
  run_for(2s);
  EXPECT_FALSE(acknowledgements.empty());
  EXPECT_EQ(get_entries().size(), 1);
}

TEST_F(ReplicatedLog, ListsAnOpeningOnceWhenTheLeaderFailsBeforeItAcknowledges) {
  const wire::LogRecord record = open_breaker(0);
  set_store_links(StoreLink::loses_responses);
  deliver_records({record, record});
  run_for(100ms);
  restart_all_nodes();
  run_until_table();
  ASSERT_TRUE(acknowledgements.empty());
  deliver_records({record});
  run_for(1s);
  EXPECT_FALSE(acknowledgements.empty());
  EXPECT_EQ(get_entries().size(), 1);
  EXPECT_FALSE(store.get_entries().contains(get_record_key(Stream::log, 1)));
}

TEST_F(ReplicatedLog, SuccessorOfAnExitedLeaderCommitsWithoutAResendOrATimeout) {
  run_for(1s);
  const std::size_t leader = get_leader_index();
  nodes[leader].coordinator.reset();
  deliver_records({open_breaker(0)});
  report_exit(leader);
  run_for(100ms);
  EXPECT_FALSE(acknowledgements.empty());
  EXPECT_EQ(get_leader().get_state().log.get_entries().size(), 1);
}

TEST_F(ReplicatedLog, RecordShowsInTheViewBeforeTheNextSummary) {
  run_step();
  deliver_records({open_breaker(3)});
  EXPECT_THAT(get_follower().get_fleet().get_view(now.grid).value().open,
              testing::ElementsAre(FeederId{3}));
}

TEST_F(ReplicatedLog, UpgradesANeighboursRecordAndKeepsItsCommitTime) {
  wire::LogRecord own = open_breaker(0);
  wire::LogRecord neighbour;
  neighbour.set_reporter(1);
  neighbour.set_operation_count(1);
  neighbour.set_opened_ns(own.opened_ns());
  own.clear_opened_ns();
  deliver_records({neighbour});
  ASSERT_TRUE(run_until([&] { return !acknowledgements.empty(); }));
  const GridTime committed_time = now.grid;
  for (const wire::LogRecord& record : {own, neighbour}) {
    deliver_records({record});
    run_for(1s);
  }
  ASSERT_EQ(get_entries().size(), 1);
  EXPECT_EQ(get_entries()[0].record.cause(), wire::CAUSE_ADAPTIVE);
  EXPECT_EQ(get_entries()[0].record.reporter(), 0);
  EXPECT_EQ(get_entries()[0].record.opened_ns(), neighbour.opened_ns());
  EXPECT_EQ(get_entries()[0].committed_time, committed_time);
}

TEST_F(ReplicatedLog, BecomesCompleteAgainAfterABackupIsRestored) {
  const MemoryStore backup = store;
  deliver_records({open_breaker(0), open_breaker(0)});
  run_for(1s);
  store = backup;
  acknowledgements.clear();
  feeders[1].breaker.operation_count = 4'000'000'000;
  run_for(25s);
  ASSERT_EQ(get_entries().size(), 2);
  EXPECT_EQ(get_entries()[1].record.cause(), wire::CAUSE_UNKNOWN);
  EXPECT_TRUE(acknowledgements.empty());
}

TEST_F(ReplicatedLog, RejectsARecordFromAnotherSubstation) {
  wire::LogRecord record = open_breaker(0);
  record.set_reporter(4);
  deliver_records({record});
  run_for(1s);
  EXPECT_TRUE(get_entries().empty());
}

TEST_F(ReplicatedLog, BoundsItsQueueWhileTheStoreIsDown) {
  std::vector<wire::LogRecord> records(LogQueue::max_record_count + 5);
  std::ranges::generate(records, [&] { return open_breaker(0); });
  deliver_records(records);
  EXPECT_EQ(get_leader().get_counters().at("log_records_dropped"), 5);
}

TEST_F(ReplicatedLog, KeepsTheRankingThatAnEntryNamesAndAnHourOfVersions) {
  deliver_records({open_breaker(0)});
  step = 400ms;
  run_for(70min);
  const TableArchive& tables = get_follower().get_state().tables;
  EXPECT_FALSE(tables.find_ranking(TableVersion{2}));
  EXPECT_EQ(tables.find_ranking(TableVersion{1}).value().size(), 12);
  EXPECT_GT(now.grid - tables.list_versions().front().committed_time, 1h);
}

}  // namespace
}  // namespace zomara
