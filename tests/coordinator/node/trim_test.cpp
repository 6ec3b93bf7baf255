#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/node/capacity.hpp"

namespace zomara {
namespace {

struct Trim : ArmedCluster {
  Trim() { step = 100ms; }

  /// Repeats the command as `zomara archive` does, and returns the reason of the first refusal.
  std::string trim_until_refused(const TrimCommand& command) {
    std::string reason;
    for (int count = 0; count < 20 && reason.empty(); ++count) {
      reason = execute_command(command).outcome.reason();
    }
    return reason;
  }

  std::string trim_old_records(bool should_trim_closings = true) {
    run_for(62s);
    return trim_until_refused({now.grid - 61s, should_trim_closings});
  }

  /// Closes the breaker, and returns its relay's record without delivering it.
  wire::LogRecord close_breaker(std::uint32_t feeder) {
    feeders[feeder].breaker.is_open = false;
    wire::LogRecord record;
    record.set_feeder(feeder);
    record.set_reporter(feeder);
    record.set_operation_count(feeders[feeder].breaker.operation_count);
    record.mutable_closing()->set_closed_ns(to_nanoseconds(now.grid));
    return record;
  }

  /// Logs `batch_count` batches of 1,000 outages. Each closing follows its opening's batch.
  void add_outages(std::uint32_t feeder, int batch_count) {
    for (int batch = 0; batch < batch_count; ++batch) {
      std::vector<wire::LogRecord> openings;
      std::vector<wire::LogRecord> closings;
      for (int index = 0; index < 1'000; ++index) {
        openings.push_back(open_breaker(feeder));
        closings.push_back(close_breaker(feeder));
      }
      for (const auto& records : {openings, closings}) {
        deliver_records(records);
        run_for(200ms);
      }
    }
  }

  StoreMirror read_mirror() {
    StoreMirror mirror(grid);
    do {
      mirror.apply_read(store.apply_request(mirror.make_read()));
    } while (!mirror.is_caught_up());
    return mirror;
  }

  /// Appends `batch` to the stored log of openings, and restarts every node.
  void store_log_batch(stored::LogBatch batch) {
    const StoreMirror mirror = read_mirror();
    batch.set_committed_ns(to_nanoseconds(now.grid));
    const WriteBatch records = {{Stream::log, batch.SerializeAsString()}};
    const PreparedWrite write = mirror.prepare_write(mirror.get_head(), records);
    for (const StoreRequest& request : write.part_requests) {
      store.apply_request(request);
    }
    store.apply_request(write.request);
    restart_all_nodes();
    run_for(30s);
  }

  const CommittedState& get_state() const { return get_leader().get_state(); }
};

TEST_F(Trim, EmptiesALogThatNeedsSeveralCommands) {
  add_outages(0, 45);
  EXPECT_EQ(trim_old_records(), "nothing_to_trim");
  restart_all_nodes();
  run_for(10s);
  EXPECT_EQ(get_state().log.get_entries().size(), 0);
  EXPECT_EQ(get_state().closings.get_entries().size(), 0);
  EXPECT_EQ(get_state().outages.get_archived_entries().size(), 45'000);
}

TEST_F(Trim, PassesAnOldEntryThatARecentCheckpointRetains) {
  stored::LogBatch batch;
  stored::RetainedEntry& retained = *batch.mutable_checkpoint()->add_retained_entries();
  *retained.mutable_record() = open_breaker(0);
  retained.set_committed_ns(to_nanoseconds(now.grid));
  deliver_records({retained.record(), close_breaker(0)});
  add_outages(0, 25);
  run_for(62s);
  store_log_batch(batch);
  EXPECT_EQ(trim_until_refused({now.grid - 61s, true}), "nothing_to_trim");
  EXPECT_EQ(get_state().log.get_entries().size(), 0);
}

TEST_F(Trim, DeletesTheEntriesOfARetiredFeederAndOfAnUnreadOne) {
  add_outages(0, 11);
  add_outages(1, 11);
  grid.feeders[0].is_retired = true;
  feeders[1].is_read = false;
  deliver_records({open_breaker(1)});
  run_for(1s);
  restart_all_nodes();
  EXPECT_EQ(trim_old_records(), "nothing_to_trim");
  ASSERT_EQ(get_state().log.get_entries().size(), 1);
  EXPECT_EQ(get_state().log.get_entries()[0].record.operation_count(), 11'001);
}

TEST_F(Trim, DeletesWhatFollowsMoreRetainedEntriesThanACheckpointHolds) {
  feeders[0].breaker.operation_count = 5'000;  // These openings are missing.
  add_outages(0, 21);
  add_outages(1, 2);
  EXPECT_EQ(trim_old_records(), "nothing_to_trim");
  restart_all_nodes();
  run_for(10s);
  EXPECT_EQ(get_state().log.get_entries().size(), 21'000);
  EXPECT_EQ(get_state().log.get_trimmed_count(FeederId{1}), 2'000);
}

TEST_F(Trim, ClosingsThatOutliveTheirOpeningsUseNoCapacity) {
  add_outages(0, 2);
  EXPECT_EQ(trim_old_records(false), "nothing_to_trim");
  add_outages(0, 1);
  EXPECT_EQ(get_state().closings.get_entries().size(), 3'000);
  EXPECT_EQ(count_limited_entries(get_state(), BreakerOperation::close), 1'000);
}

TEST_F(Trim, KeepsAnOldEntryThatHasNewDetails) {
  const wire::LogRecord detailed = open_breaker(0);
  wire::LogRecord first = detailed;
  first.clear_cause();
  deliver_records({first, close_breaker(0)});
  run_for(62s);
  const TrimCommand command{now.grid - 61s, true};  // An archive reads the log now.
  deliver_records({detailed});
  run_for(1s);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(trim_until_refused(command), "nothing_to_trim");
    ASSERT_EQ(get_state().log.get_entries().size(), 1);
    restart_all_nodes();
    run_for(10s);
  }
  trim_old_records();
  EXPECT_EQ(get_state().log.get_entries().size(), 0);
}

TEST_F(Trim, KeepsAWriteThatCommittedAfterTheArchiveRead) {
  set_store_links(StoreLink::loses_requests);
  submit_command(get_leader_index(),
                 {.request_id = "delayed", .action = TagCommand{{FeederId{0}}, true}});
  run_for(70s);
  const TrimCommand command{now.grid - 61s, true};  // An archive reads the audit trail now.
  set_store_links(StoreLink::connected);
  run_for(5s);
  ASSERT_EQ(get_state().audit.at(0).request_id(), "delayed");
  EXPECT_EQ(trim_until_refused(command), "nothing_to_trim");
  EXPECT_EQ(get_state().audit.at(0).request_id(), "delayed");
  trim_old_records();
  EXPECT_NE(get_state().audit.at(0).request_id(), "delayed");
}

TEST_F(Trim, WaitsOnlyForAConfiguredMaster) {
  wire::Message message;
  message.mutable_event_cursor()->set_master("ems");
  message.mutable_event_cursor()->set_write_ns(to_nanoseconds(now.grid));
  deliver_message({Role::coordinator, 0}, message);
  add_outages(0, 1);
  run_for(62s);
  const auto get_refusal = [&](const std::vector<std::string>& names) {
    return plan_trim({now.grid - 61s}, {.master_names = names}, read_mirror(),
                     get_leader().get_fleet(), now.grid)
        .refusal_reason;
  };
  EXPECT_EQ(get_refusal({"other", "ems"}), "events_undelivered");
  EXPECT_EQ(get_refusal({"other"}), "");
}

TEST_F(Trim, LogOfClosingsStartsAfterTheOpeningsThatAnEarlierReleaseDeleted) {
  stored::LogBatch batch;
  batch.mutable_checkpoint()->add_trimmed_counts(20);
  feeders[0].breaker.operation_count = 20;
  store_log_batch(batch);
  wire::LogRecord untimed = close_breaker(0);
  untimed.mutable_closing()->clear_closed_ns();
  deliver_records({untimed});
  run_for(1s);
  EXPECT_EQ(acknowledgements.at(0).operation_count(), 20);
  EXPECT_EQ(get_state().closings.get_entries().size(), 0);
  deliver_records({open_breaker(0), close_breaker(0)});
  run_for(1s);
  EXPECT_TRUE(get_state().closings.is_complete(FeederId{0}, 21));
}

}  // namespace
}  // namespace zomara
