#include <map>

#include "common/core/random.hpp"
#include "coordinator/node/armed_cluster.hpp"

namespace zomara {
namespace {

/// Relays resend records, and an operator repeats commands, while any number of nodes fail.
struct RandomFaults : ArmedCluster, testing::WithParamInterface<int> {
  RandomFaults() {
    observe_message = [this](std::size_t, const wire::Message& message) {
      if (message.has_table_slice()) {
        check_slice(message.table_slice());
      }
    };
  }

  void check_slice(const wire::SignedTableSlice& signed_slice) {
    wire::TableSlice slice;
    ASSERT_TRUE(slice.ParseFromString(signed_slice.slice()));
    EXPECT_GE(slice.header().version(), header.version());
    const CommittedVersion sent{TableVersion{slice.header().version()},
                                to_grid_time(slice.header().measured_ns()), now.grid};
    EXPECT_EQ(sent_versions.try_emplace(sent.version, sent).first->second.measured_time,
              sent.measured_time);
    for (const wire::TableRow& row : slice.rows()) {
      EXPECT_EQ(row.state() == wire::FEEDER_ARMED, grid.feeders[row.feeder()].is_sheddable);
    }
  }

  void inject_fault() {
    const std::size_t index = random.draw_index(nodes.size());
    if (random.draw_bernoulli(0.15)) {
      restart_node(index);
      if (random.draw_bernoulli(0.5)) {
        report_exit(index);
      }
    }
    nodes[index].is_paused = random.draw_bernoulli(0.15);
    nodes[index].hears_concentrators = random.draw_bernoulli(0.85);
    nodes[index].store_link =
        random.draw_bernoulli(0.4) ? to_id<StoreLink>(random.draw_index(4)) : StoreLink::connected;
    if (random.draw_bernoulli(0.5)) {
      apply_held_requests();
    }
  }

  void run_clients() {
    for (const wire::LogKey& key : std::exchange(acknowledgements, {})) {
      unacknowledged.erase({key.feeder(), key.operation_count()});
    }
    for (const auto& [key, record] : unacknowledged) {
      deliver_records({record});
    }
    for (const CommandResult& result : std::exchange(results, {})) {
      if (result.status == CommandStatus::accepted &&
          result.request_id == std::to_string(accepted_count)) {
        ++accepted_count;
      }
    }
    const std::size_t index = random.draw_index(nodes.size());
    if (accepted_count < issued_count && !nodes[index].is_paused) {
      submit_command(index, {std::to_string(accepted_count), "operator",
                             SettingsChange{.should_rotate = true}});
    }
    run_for(from_seconds(random.draw_uniform(0, 0.2)));
    const auto is_leader = [&](const TestNode& node) {
      return node.coordinator->get_status(now).is_leader;
    };
    EXPECT_LE(std::ranges::count_if(nodes, is_leader), 1);
  }

  void issue_opening_and_command() {
    wire::LogRecord record = open_breaker(random.draw_index(11));
    record.clear_opened_ns();  // With a time, the record would rightly disarm the feeder.
    feeders[record.feeder()].breaker.is_open = false;
    unacknowledged[{record.feeder(), record.operation_count()}] = record;
    ++issued_count;
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  std::map<TableVersion, CommittedVersion> sent_versions;  ///< With the time of first use.
  std::map<std::pair<std::uint32_t, std::uint32_t>, wire::LogRecord> unacknowledged;
  std::size_t issued_count = 0;
  std::size_t accepted_count = 0;
};

/// Returns the only version that each position of the history may have. Versions count from 1, and
/// a table that follows an outage of 5 s advances by one for each 20 ms of it.
std::map<TableVersion, std::size_t> get_expected_positions(const TableArchive& tables) {
  std::map<TableVersion, std::size_t> positions;
  std::uint64_t version = 0;
  GridTime previous_time = to_grid_time(tables.records.front().header().planned_ns());
  for (const stored::TableRecord& record : tables.records) {
    const GridTime time = to_grid_time(record.header().planned_ns());
    const Duration gap = time - std::exchange(previous_time, time);
    version += gap < 5s ? 0 : gap / 20ms - 1;
    for (int order = 0; order < record.header().orders_size(); ++order) {
      positions.emplace(TableVersion{++version}, positions.size());
    }
  }
  return positions;
}

TEST_P(RandomFaults, LoseAndDuplicateNothing) {
  for (int round = 0; round < 1'000; ++round) {
    if (random.draw_bernoulli(0.12)) {
      inject_fault();
    }
    if (random.draw_bernoulli(0.05)) {
      issue_opening_and_command();
    }
    run_clients();
  }
  set_store_links(StoreLink::connected);
  for (TestNode& node : nodes) {
    node.is_paused = false;
    node.hears_concentrators = true;
  }
  for (int round = 0; round < 300; ++round) {
    run_clients();
  }
  apply_held_requests();
  observe_message = nullptr;  // Followers need one more poll to have the last version.
  restart_node(0);
  run_for(3s);

  for (const TestNode& node : nodes) {
    const CommittedState& state = node.coordinator->get_state();
    EXPECT_EQ(state.log.get_entries().size(), issued_count);
    EXPECT_EQ(state.settings.rotation_count(), issued_count);
    EXPECT_EQ(state.audit.size(), issued_count);
    const std::vector<CommittedVersion> versions = state.tables.list_versions();
    const std::map<TableVersion, std::size_t> positions = get_expected_positions(state.tables);
    ASSERT_EQ(positions.size(), versions.size());
    for (const auto& [version, position] : positions) {
      ASSERT_EQ(versions[position].version, version);
    }
    for (const auto& [version, sent] : sent_versions) {
      const CommittedVersion& committed = versions.at(positions.at(version));
      EXPECT_EQ(committed.measured_time, sent.measured_time);
      EXPECT_LE(committed.committed_time, sent.committed_time);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaults, testing::Range(1, 21));

}  // namespace
}  // namespace zomara
