#include <fstream>

#include <gtest/gtest.h>

#include "common/bus/publisher.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/protocol/routing.hpp"
#include "common/transport/control_channel.hpp"
#include "relay/daemon/disk_thread.hpp"
#include "relay/node/table_slices.hpp"
#include "support/node_process.hpp"
#include "support/test_nodes.hpp"
#include "support/wait_until.hpp"

namespace zomara {
namespace {

constexpr NodeId plant_id{Role::plant, 0};
constexpr NodeId relay_id{Role::relay, 0};
constexpr NodeId coordinator_id{Role::coordinator, 0};

/// A real relay and a real concentrator. The test is the plant and a coordinator.
class RelayDaemonRealTime : public testing::Test {
 protected:
  RelayDaemonRealTime() {
    for (const NodeId id :
         {plant_id, relay_id, coordinator_id, concentrators[0], concentrators[1]}) {
      nodes.add_node(id);
    }
    publisher.emplace(nodes.make_config(plant_id), grid);
    coordinator.emplace(nodes.make_config(coordinator_id), publisher->get_now().grid);
    start_node(nodes.make_config(concentrators[0]), concentrator);
    relay_config = nodes.make_config(relay_id);
    relay_config.substation_feeders = substation.feeders;
    relay_config.fallback_hz = 49;
    std::filesystem::create_directories(relay_config.data_directory);
  }

  bool run_plant_until(const std::function<bool()>& condition, Duration timeout = 10s) {
    return wait_until(
        [&] {
          advance_sample();
          return condition();
        },
        timeout);
  }

  void advance_sample() {
    const GridTime time = floor_to_sample(publisher->get_now().grid) + sample_period;
    publisher->sleep_until(time);
    frequency_hz = std::max(48.5, frequency_hz + rocof_hz_per_s * to_seconds(sample_period));
    const Sample sample{time, frequency_hz + 0.001 * random.draw_normal(), 1, 2, breakers};
    publisher->publish_samples(std::vector(grid.feeders.size(), sample));
    if (!publisher->take_commands().empty()) {
      breakers[0] = {1, true};
    }
    coordinator->receive_messages(publisher->get_now(), [&](NodeId, const wire::Message& message) {
      received[message.body_case()].MergeFrom(message);
    });
  }

  void start_relay() {
    start_node(relay_config, relay);
    ASSERT_TRUE(run_plant_until([&] { return get_summary().relays_size() > 0; }));
  }

  void arm_relay(std::uint64_t version, float preceding_mw) {
    const wire::RelaySummary& summary = *get_summary().relays().rbegin();
    wire::TableSlice slice =
        make_table_slice(version, publisher->get_now().grid,
                         {.boot_id = BootId{summary.boot_id()},
                          .monotonic_time = to_monotonic_time(summary.monotonic_ns())});
    slice.mutable_rows(0)->mutable_positions(0)->set_preceding_mw(preceding_mw);
    Outbox outbox{{concentrators[0], std::make_shared<wire::Message>(sign_table_slice(
                                         slice, nodes.make_config(coordinator_id).keys))}};
    coordinator->send_messages(publisher->get_now(), outbox);
    ASSERT_TRUE(run_plant_until(
        [&] { return get_summary().relays().rbegin()->table_version() == version; }));
  }

  /// The relay's main thread runs only while the relay is in the urgent wake class.
  bool is_main_thread_running() {
    const auto read_statistics = [&] {
      std::string line;
      std::getline(std::ifstream(fmt::format("/proc/{}/schedstat", relay->get_pid())), line);
      return line;
    };
    const std::string statistics = read_statistics();
    return run_plant_until([&] { return read_statistics() != statistics; }, 500ms);
  }

  void expect_trip() {
    rocof_hz_per_s = -2;
    EXPECT_TRUE(run_plant_until([&] { return breakers[0].is_open; }));
  }

  const wire::FleetSummary& get_summary() {
    return received[wire::Message::kFleetSummary].fleet_summary();
  }

  bool is_opening_reported() {
    return received.contains(wire::Message::kLogAppend) ||
           std::ranges::any_of(get_summary().breakers(), &wire::BreakerSummary::is_open);
  }

  Grid grid = load_grid();
  Substation substation = grid[grid.feeders[0].substation];
  ConcentratorPair concentrators = get_concentrators(substation, 3);
  std::vector<BreakerState> breakers = std::vector<BreakerState>(max_feeders_per_substation);
  double frequency_hz = 50;
  double rocof_hz_per_s = 0;
  Random random{1};
  TestNodes nodes;
  NodeConfig relay_config;
  std::optional<BusPublisher> publisher;
  std::optional<ControlChannel> coordinator;
  std::map<wire::Message::BodyCase, wire::Message> received;
  std::optional<ChildProcess> concentrator;
  std::optional<ChildProcess> relay;
};

TEST_F(RelayDaemonRealTime, TripsAndLogsWithACorruptDiskAndStopsWithoutSamples) {
  write_file(relay_config.data_directory / relay_database_name, std::string(4096, 'x'));
  start_relay();
  expect_trip();
  EXPECT_TRUE(run_plant_until([&] { return received.contains(wire::Message::kLogAppend); }));
  for (const ChildProcess* process : {&*relay, &*concentrator}) {
    process->request_stop();
    EXPECT_TRUE(wait_until([&] { return process->poll_exit_status() == 0; }));
  }
}

TEST_F(RelayDaemonRealTime, TripsWithAFullDiskButReportsOnlyOnceItIsSynced) {
  start_relay();
  set_file_size_limit(*relay, 0);
  expect_trip();
  EXPECT_FALSE(run_plant_until([&] { return is_opening_reported(); }, 1s));
  EXPECT_NE(get_summary().relays().rbegin()->alarms() & wire::RELAY_ALARM_DISK, 0);
  set_file_size_limit(*relay, RLIM_INFINITY);
  EXPECT_TRUE(run_plant_until([&] { return is_opening_reported(); }));
}

TEST_F(RelayDaemonRealTime, RunsOnItsUrgentThreadOnlyWhileACutCanReachIt) {
  start_relay();
  EXPECT_TRUE(wait_until([&] { return !is_main_thread_running(); }));
  arm_relay(1, 0);
  EXPECT_TRUE(is_main_thread_running());
  arm_relay(2, 700);
  EXPECT_TRUE(wait_until([&] { return !is_main_thread_running(); }));
  arm_relay(3, 0);
  EXPECT_TRUE(is_main_thread_running());
  expect_trip();
  EXPECT_TRUE(run_plant_until([&] { return is_opening_reported(); }));
}

TEST_F(RelayDaemonRealTime, DatagramsThatARelayDropsAreCountedAtTheCoordinator) {
  start_relay();
  ChannelCounters counters;
  UdpSocket socket({relay_config.self.address, 0}, {}, counters);
  EXPECT_TRUE(run_plant_until([&] {
    socket.queue_datagram(to_socket_address(relay_config.self.get_endpoint()), "short");
    socket.flush_datagrams();
    auto& counts = *received[wire::Message::kNodeCounters].mutable_node_counters();
    return (*counts.mutable_counters())["field_datagrams_truncated"] > 0;
  }));
}

}  // namespace
}  // namespace zomara
