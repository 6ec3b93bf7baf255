#include "coordinator/node/capacity.hpp"

#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "common/core/random.hpp"
#include "common/protocol/table_orders.hpp"
#include "coordinator/node/armed_cluster.hpp"

namespace zomara {
namespace {

struct Capacity : ArmedCluster {
  std::string trim_records(Duration age = 61s) {
    return execute_command(TrimCommand{now.grid - age}).outcome.reason();
  }

  wire::LogRecord cycle_breaker(std::uint32_t feeder) {
    wire::LogRecord record = open_breaker(feeder);
    feeders[feeder].breaker.is_open = false;
    return record;
  }

  static std::vector<std::string> list_records(const Coordinator& coordinator) {
    std::vector<std::string> records;
    for (const LogEntry& entry : coordinator.get_state().log.get_entries()) {
      records.push_back(entry.record.SerializeAsString());
    }
    return records;
  }

  const EventLog& get_log() const { return get_leader().get_state().log; }

  bool has_alarm(const std::string& id) const {
    return std::ranges::count(get_leader().get_alarms(), id, &Alarm::id) == 1;
  }
};

TEST_F(Capacity, TrimKeepsTheLogCompleteAndAnOpenFeederRestorable) {
  const wire::LogRecord trimmed = cycle_breaker(1);
  deliver_records({trimmed, open_breaker(0)});
  run_for(70s);
  EXPECT_EQ(trim_records(59s), "invalid_request");
  ASSERT_EQ(trim_records(), "");
  EXPECT_FALSE(store.get_entries().contains(get_record_key(Stream::log, 0)));
  restart_all_nodes();
  run_for(35s);
  acknowledgements.clear();
  deliver_records({trimmed});  // As from a relay with an empty disk.
  run_for(1s);
  EXPECT_FALSE(acknowledgements.empty());
  EXPECT_EQ(get_log().get_entries().size(), 1);
  EXPECT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::accepted);
}

TEST_F(Capacity, RestartedNodeHasTheSameLogAfterRandomTrims) {
  Random random(1);
  step = 100ms;
  std::vector<wire::LogRecord> late_records;
  for (int round = 0; round < 40; ++round) {
    deliver_records(std::exchange(late_records, {}));
    for (int index = 0; index < 4; ++index) {
      const std::uint32_t feeder = random.draw_index(6);
      wire::LogRecord record = late_records.emplace_back(
          random.draw_bernoulli(0.7) ? cycle_breaker(feeder) : open_breaker(feeder));
      record.clear_cause();
      deliver_records({record});
    }
    run_for(20s);
    trim_records(from_seconds(random.draw_uniform(61, 150)));
    restart_node((get_leader_index() + 1) % nodes.size());
    run_for(3s);
    ASSERT_EQ(list_records(get_follower()), list_records(get_leader())) << round;
  }
  EXPECT_LT(get_log().get_entries().size(), 60);
}

TEST_F(Capacity, FullLogLeavesOpeningsUnacknowledgedUntilATrim) {
  std::vector<wire::LogRecord> records(4'000);
  while (get_log().get_entries().size() < max_log_entry_count) {
    std::ranges::generate(records, [&] { return cycle_breaker(1); });
    deliver_records(records);
    run_for(100ms);
  }
  acknowledgements.clear();
  deliver_records({open_breaker(0)});
  run_for(70s);
  EXPECT_TRUE(acknowledgements.empty());
  EXPECT_TRUE(has_alarm("records_full"));
  run_until_table();
  ASSERT_EQ(trim_records(), "");
  run_for(1s);
  EXPECT_FALSE(acknowledgements.empty());
  // As `zomara archive` does. Each trim deletes about 20,000 entries.
  for (int count = 0; count < 10 && trim_records().empty(); ++count) {
  }
  // The open feeder, and the last opening of feeder 1, whose closing is not logged.
  EXPECT_EQ(get_log().get_entries().size(), 2);
  EXPECT_FALSE(has_alarm("records_full"));
}

TEST_F(Capacity, FullAuditTrailRefusesCommandsUntilATrim) {
  const RestoreCommand large_command{.feeders = std::vector<FeederId>(500'000)};
  while (get_leader().get_state().audit_size_bytes < max_audit_size_bytes) {
    execute_command(large_command);
  }
  const SettingsChange change{.should_rotate = true};
  EXPECT_EQ(execute_command(change).outcome.reason(), "audit_full");
  EXPECT_EQ(trim_records(), "nothing_to_trim");
  EXPECT_EQ(execute_command(AbortCommand{}).status, CommandStatus::accepted);
  EXPECT_TRUE(store.get_entries().contains(get_record_key(Stream::audit, 0)));
  run_for(70s);
  ASSERT_EQ(trim_records(), "");
  EXPECT_EQ(execute_command(change).status, CommandStatus::accepted);
}

using StoreRollback = Capacity;

TEST_F(StoreRollback, ReplacedStoreContinuesTheVersionsAndBlocksRestoreUntilAcknowledged) {
  run_for(35s);
  const std::uint64_t version = header.version();
  for (MockFeeder& feeder : feeders) {
    feeder.table_version = version;
  }
  store = {};
  run_for(3s);
  EXPECT_GT(header.version(), version);
  deliver_records({open_breaker(0)});
  run_for(31s);
  EXPECT_EQ(execute_command(RestoreCommand{}).outcome.reason(), "store_rolled_back");
  execute_command(AlarmAcknowledgement{"store_rolled_back"});
  EXPECT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::accepted);
}

TEST_F(StoreRollback, WithoutALossMarkReusesNoTagId) {
  const auto add_tag = [&] {
    execute_command(TagCommand{{FeederId{0}}, true});
    return get_leader().get_switching_state().last_tag_id();
  };
  const MemoryStore older_disks = store;
  std::uint64_t lost_id = add_tag();
  for (const bool is_acknowledged : {false, true}) {
    run_for(35s);
    for (MockFeeder& feeder : feeders) {
      feeder.table_version = header.version();
    }
    store = older_disks;
    run_for(5s);
    ASSERT_TRUE(get_leader().get_state().is_rolled_back());
    if (is_acknowledged) {
      execute_command(AlarmAcknowledgement{"store_rolled_back"});
    }
    const std::uint64_t id = add_tag();
    EXPECT_GT(id, std::exchange(lost_id, id));
  }
}

TEST_F(StoreRollback, ReusesNoTagIdIfNoRelayRevealsTheRollback) {
  const auto add_tag = [&] {
    execute_command(TagCommand{{FeederId{0}}, true});
    return get_leader().get_switching_state().last_tag_id();
  };
  const MemoryStore older_disks = store;
  const std::uint64_t lost_id = add_tag();
  store = older_disks;
  restart_all_nodes();
  run_for(10s);
  EXPECT_GT(add_tag(), lost_id);
}

TEST_F(StoreRollback, RunningCoordinatorRevealsARollbackThatNoRelayDoes) {
  run_for(3s);
  const MemoryStore older_disks = store;
  execute_command(TagCommand{{FeederId{0}}, true});
  const auto witness = static_cast<std::uint32_t>(get_leader_index());
  std::optional<wire::Message> report;
  observe_message = [&](std::size_t sender, const wire::Message& message) {
    if (sender == witness && message.has_lost_table_version()) {
      report = message;
    }
  };
  store = older_disks;
  run_for(5s);
  ASSERT_NE(get_leader_index(), witness);
  deliver_message({Role::coordinator, witness}, report.value());
  run_for(5s);
  EXPECT_TRUE(has_alarm("store_rolled_back"));
  report.reset();
  execute_command(AlarmAcknowledgement{"store_rolled_back"});
  nodes[get_leader_index()].store_link = StoreLink::loses_responses;
  run_for(10s);
  EXPECT_FALSE(get_leader().get_state().is_rolled_back());
  EXPECT_FALSE(report);
}

using KnownIssueStoreRollback = StoreRollback;

TEST_F(KnownIssueStoreRollback, RaisesAnAlarmIfNoRelayRevealsTheRollback) {
  const MemoryStore older_disks = store;
  execute_command(TagCommand{{FeederId{0}}, true});
  store = older_disks;
  restart_all_nodes();
  run_for(10s);
  EXPECT_TRUE(get_leader().get_switching_state().tags().empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_alarm("store_rolled_back")), "");
}

TEST(StoreRollbackOfRealFleet, EmptyStoreSendsNoTableThatDisarmsIt) {
  for (const bool arms_again : {true, false}) {
    TestCluster cluster(make_small_grid(), {.start_in_shadow = true});
    ShadowCommand arm_command{.is_shadowed = false};
    for (std::size_t index = 0; index < cluster.feeders.size(); ++index) {
      arm_command.feeders.push_back(to_id<FeederId>(index));
    }
    const auto is_armed = [&] { return !cluster.rows.at(0).positions().rbegin()->is_shadowed(); };
    cluster.run_until_table();
    cluster.execute_command(arm_command);
    cluster.run_for(40s);
    ASSERT_TRUE(is_armed());
    const std::uint64_t version = cluster.header.version();
    for (MockFeeder& feeder : cluster.feeders) {
      feeder.table_version = version;
    }
    cluster.run_step();
    cluster.store = {};
    cluster.run_for(40s);
    EXPECT_LE(cluster.header.version(), version + 1);
    EXPECT_TRUE(is_armed());
    if (arms_again) {
      cluster.execute_command(arm_command);
    }
    cluster.execute_command(AlarmAcknowledgement{"store_rolled_back"});
    const auto is_disarmed = [&] {
      return get_active_order(cluster.header, cluster.now.grid).sheddable_mw() == 0;
    };
    EXPECT_EQ(cluster.run_until(is_disarmed, 36s), !arms_again);
    EXPECT_GT(cluster.header.version(), version + 1);
    EXPECT_EQ(is_armed(), arms_again);
  }
}

TEST(StoreRollbackOfRealFleet, BackupFromCommissioningSendsNoTableThatDisarmsIt) {
  for (const bool is_proof_feeder_shadowed : {true, false}) {
    TestCluster cluster(make_small_grid(), {.start_in_shadow = true});
    const auto set_mode = [&](std::uint32_t begin, std::uint32_t end, bool is_shadowed) {
      ShadowCommand command{.is_shadowed = is_shadowed};
      for (std::uint32_t index = begin; index < end; ++index) {
        command.feeders.push_back(FeederId{index});
      }
      cluster.execute_command(command);
    };
    const auto is_disarmed = [&] {
      return get_active_order(cluster.header, cluster.now.grid).sheddable_mw() < 40;
    };
    cluster.run_until_table();
    set_mode(0, 1, is_proof_feeder_shadowed);
    cluster.run_for(40s);
    const MemoryStore backup = cluster.store;
    set_mode(0, 12, false);
    cluster.run_for(40s);
    cluster.store = backup;
    cluster.store.apply_request({.puts = {{loss_mark_key, "mark"}}});
    EXPECT_FALSE(cluster.run_until(is_disarmed, 10s));
    set_mode(0, 2, false);
    EXPECT_FALSE(cluster.run_until(is_disarmed, 10s));
    set_mode(2, 12, false);
    set_mode(5, 6, true);
    cluster.execute_command(AlarmAcknowledgement{"store_rolled_back"});
    EXPECT_FALSE(cluster.run_until(is_disarmed, 40s));
    EXPECT_TRUE(cluster.rows.at(5).positions(0).is_shadowed());

    // A later arming withholds no table.
    set_mode(0, 12, true);
    cluster.run_for(40s);
    set_mode(0, 1, false);
    EXPECT_NO_THROW(cluster.run_until_table());
  }
}

TEST_F(Capacity, StoreOfASimulationSendsNoArmedTableToRealDevices) {
  options.start_in_shadow = true;
  restart_all_nodes();
  run_for(10ms);
  const std::uint64_t version = header.version();
  ASSERT_TRUE(run_until([&] { return header.version() > version; }, 40s));
  EXPECT_EQ(get_active_order(header, now.grid).sheddable_mw(), 0);
}

TEST_F(StoreRollback, OneRelayWithAWrongVersionIsNoRollback) {
  feeders[0].table_version = 1'000'000;
  run_for(3s);
  EXPECT_LT(header.version(), 10);
  EXPECT_FALSE(has_alarm("store_rolled_back"));
}

TEST_F(StoreRollback, EachLossMarkBlocksRestoreUntilAcknowledged) {
  deliver_records({open_breaker(0)});
  for (const char* mark : {"first", "second"}) {
    store.apply_request({.puts = {{loss_mark_key, mark}}});
    run_for(35s);
    EXPECT_EQ(execute_command(RestoreCommand{}).outcome.reason(), "store_rolled_back");
    execute_command(AlarmAcknowledgement{"store_rolled_back"});
  }
  restart_all_nodes();
  run_for(35s);
  EXPECT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::accepted);
}

TEST_F(StoreRollback, EveryNodeListsTheAlarmAsSoonAsItHasReadTheLossMark) {
  deliver_records({open_breaker(0)});
  relays_steady_since = now.grid;
  for (const bool restarts_nodes : {true, false}) {
    run_for(35s);
    const std::string mark = restarts_nodes ? "first" : "second";
    store.apply_request({.puts = {{loss_mark_key, mark}}});
    for (std::size_t index = 0; restarts_nodes && index < nodes.size(); ++index) {
      restart_node(index);
    }
    for (const GridTime end = now.grid + 5s; now.grid < end;) {
      run_step();
      for (const TestNode& node : nodes) {
        if (node.coordinator->get_state().loss_mark == mark &&
            node.coordinator->get_status(now).is_synchronized) {
          ASSERT_EQ(
              std::ranges::count(node.coordinator->get_alarms(), "store_rolled_back", &Alarm::id),
              1);
        }
      }
    }
    execute_command(AlarmAcknowledgement{"store_rolled_back"});
  }
}

TEST_F(StoreRollback, FirstLeaderAfterALossMarkOrdersNoClosing) {
  deliver_records({open_breaker(0)});
  relays_steady_since = now.grid;
  run_for(35s);
  feeders[0].obeys_close_orders = false;
  submit_command(get_leader_index(), {.request_id = "running", .action = RestoreCommand{}});
  ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
  store.apply_request({.puts = {{loss_mark_key, "mark"}}});
  switch_orders.clear();
  restart_all_nodes();
  ASSERT_TRUE(run_until([&] { return find_leader_index().has_value(); }));
  EXPECT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::refused);
  run_for(20s);
  EXPECT_TRUE(switch_orders.empty());
}

TEST_F(StoreRollback, AbortedProgramDoesNotResumeFromABackup) {
  deliver_records({open_breaker(0)});
  relays_steady_since = now.grid;
  feeders[0].obeys_close_orders = false;
  for (const SwitchingCommand& command :
       std::vector<SwitchingCommand>{RestoreCommand{}, ManualShedCommand{20}}) {
    run_for(35s);
    const std::string name = fmt::format("program-{}", command.index());
    switch_orders.clear();
    submit_command(get_leader_index(), {.request_id = name, .action = command});
    ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
    const MemoryStore backup = store;
    execute_command(AbortCommand{});
    run_for(2s);
    store = backup;
    store.apply_request({.puts = {{loss_mark_key, name}}});
    switch_orders.clear();
    restart_all_nodes();
    ASSERT_TRUE(run_until([&] { return find_leader_index().has_value(); }));
    execute_command(AlarmAcknowledgement{"store_rolled_back"});
    run_for(20s);
    EXPECT_TRUE(switch_orders.empty()) << name;
  }
  execute_command(ManualShedCommand{20});
  EXPECT_TRUE(run_until([&] { return !switch_orders.empty(); }));
}

TEST_F(StoreRollback, RelaysThatReconnectLateAndSinglyRevealIt) {
  const MemoryStore image = store;
  run_for(5s);
  const std::uint64_t lost_version = header.version();
  store = image;
  restart_all_nodes();
  run_for(20s);
  for (const std::size_t feeder : {0, 1}) {
    feeders[feeder].table_version = lost_version;
    run_for(2s);
    feeders[feeder].table_version = header.version();
    run_for(2s);
  }
  EXPECT_TRUE(has_alarm("store_rolled_back"));
}

TEST_F(Capacity, WriteAboveTheTransactionLimitCommitsAndTablesContinue) {
  execute_command(RestoreCommand{.feeders = std::vector<FeederId>(2'000'000)});
  run_until_table();
  run_for(1s);
  EXPECT_GT(get_follower().get_state().audit_size_bytes, 2'000'000);
}

TEST_F(Capacity, OpenFeedersStayInCommitOrderThroughTwoTrims) {
  for (const std::uint32_t feeder : {0, 1}) {
    deliver_records({open_breaker(feeder)});
    run_for(40s);
  }
  const std::vector<std::string> records = list_records(get_leader());
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(trim_records(), "");
    run_for(30s);
  }
  EXPECT_EQ(list_records(get_leader()), records);
}

}  // namespace
}  // namespace zomara
