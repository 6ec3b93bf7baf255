#include "coordinator/node/armed_cluster.hpp"

namespace zomara {
namespace {

struct BackupTripCluster : testing::Test, TestCluster {
  BackupTripCluster() : TestCluster(make_small_grid(), {.backup_trip = true}) { run_until_table(); }

  const wire::LogRecord& get_only_record() const {
    const std::vector<LogEntry>& entries = get_follower().get_state().log.get_entries();
    EXPECT_EQ(entries.size(), 1);
    return entries.at(0).record;
  }

  /// The record of relay 1 for its trip of breaker 0.
  wire::LogRecord open_by_backup_trip() {
    wire::LogRecord record = open_breaker(0);
    record.set_reporter(1);
    record.set_cause(wire::CAUSE_ADAPTIVE);
    record.set_command_ns(to_nanoseconds(now.grid - 60ms));
    record.set_estimate_mw(40);
    record.mutable_reason()->set_rank(1);
    record.clear_load_mw();
    return record;
  }
};

TEST_F(BackupTripCluster, TablesCountAFailedRelaysFeederWhileANeighbourCanTripIt) {
  feeders[0].is_reporting = false;
  run_for(60s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_SILENT);
  EXPECT_EQ(rows[0].load_mw(), 10);
  EXPECT_THAT(list_backup_only_feeders(get_leader().get_state().tables.rows.back()),
              testing::ElementsAre(FeederId{0}));
  EXPECT_LT(now.grid - to_grid_time(header.measured_ns()), 2s);
  feeders[1].is_reporting = feeders[2].is_reporting = false;
  feeders[3].alarms = wire::RELAY_ALARM_SENSOR;
  run_for(26s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_SILENT);
  run_for(6s);
  EXPECT_EQ(rows[0].state(), wire::FEEDER_DISARMED);
}

TEST_F(BackupTripCluster, TablesMarkAFeederThatHasBecomeUnsheddable) {
  EXPECT_FALSE(rows[0].is_unsheddable());
  grid.feeders[0].is_sheddable = false;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    restart_node(index);
  }
  run_until_table();
  EXPECT_EQ(rows[0].state(), wire::FEEDER_SILENT);
  EXPECT_TRUE(rows[0].is_unsheddable());
}

TEST_F(BackupTripCluster, LogTakesTheCauseFromTheActingRelayAndTheLoadFromTheFeedersOwn) {
  const wire::LogRecord backup = open_by_backup_trip();
  wire::LogRecord own;
  own.set_operation_count(1);
  own.set_load_mw(9);
  deliver_records({own});
  run_for(1s);
  EXPECT_FALSE(acknowledgements.at(0).has_command());
  deliver_records({backup});
  run_for(1s);
  EXPECT_TRUE(acknowledgements.back().has_command());
  EXPECT_EQ(get_only_record().cause(), wire::CAUSE_ADAPTIVE);
  EXPECT_EQ(get_only_record().reporter(), 1);
  EXPECT_EQ(get_only_record().load_mw(), 9);
}

TEST_F(BackupTripCluster, LogPrefersTheCommandOfTheFeedersOwnRelay) {
  const wire::LogRecord backup = open_by_backup_trip();
  wire::LogRecord own;
  own.set_operation_count(1);
  own.set_cause(wire::CAUSE_OPERATOR);
  own.set_command_ns(backup.command_ns() - 1);
  for (const wire::LogRecord& record : {backup, own, backup}) {
    deliver_records({record});
    run_for(1s);
  }
  EXPECT_EQ(get_only_record().cause(), wire::CAUSE_OPERATOR);
  EXPECT_EQ(get_only_record().reporter(), 0);
  EXPECT_FALSE(get_only_record().has_reason());
  EXPECT_TRUE(get_only_record().has_opened_ns());
}

}  // namespace
}  // namespace zomara
