// The whole concentrator daemon in a process that has one core, under the steady traffic of a shard
// that sends it 500,000 reports a second. The senders run in real time, and need five other cores.

#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <thread>

#include <benchmark/benchmark.h>

#include "common/bus/clock.hpp"
#include "common/bus/layout.hpp"
#include "common/input/grid_files.hpp"
#include "common/protocol/packing.hpp"
#include "common/protocol/report.hpp"
#include "common/transport/control_channel.hpp"
#include "common/transport/wait.hpp"
#include "concentrator/daemon/concentrator_daemon.hpp"
#include "support/test_nodes.hpp"

namespace zomara {
namespace {

/// A relay sends every second report to each of its two concentrators.
constexpr std::uint32_t relay_count = 20'000;
constexpr std::uint32_t host_count = 4;
constexpr std::uint32_t relays_per_host = relay_count / host_count;
constexpr std::int64_t samples_per_report = 2;
constexpr std::int64_t samples_per_status = 30;
constexpr ServerCounts server_counts{.concentrator_count = 2};
constexpr NodeId concentrator_id{Role::concentrator, 0};

/// Both ends derive their keys in this time.
constexpr int warm_up_duration_s = 10;

/// One channel of all the relays of a host.
class RelayChannels {
 public:
  RelayChannels(const Peer& bus_node, Peer concentrator, Channel channel, bool is_bundled)
      : concentrator_(std::move(concentrator)),
        channel_(channel),
        socket_(bus_node.id, bus_node.get_endpoint(gateway_port_offset + to_index(channel)),
                std::array{NodeRoute{concentrator_id, get_channel_endpoint(concentrator_, channel),
                                     is_bundled}},
                {.use_send_offload = false}, counters_) {}

  void add_relay(NodeId id, const KeyPair& keys) {
    authenticators_.emplace_back(id, keys, channel_, GridTime())
        .replace_keys(keys, std::nullopt,
                      std::array{PeerKeys{concentrator_id, concentrator_.public_key}});
  }

  void queue_payload(GridTime now, FeederId sender, std::string_view payload) {
    envelope_.resize(payload.size() + envelope_overhead);
    authenticators_[to_index(sender) % relays_per_host].seal_envelope(now, concentrator_id, payload,
                                                                      envelope_);
    socket_.queue_envelope({concentrator_id, envelope_});
  }

  void flush_payloads() { socket_.flush_envelopes(); }

 private:
  Peer concentrator_;
  Channel channel_;
  ChannelCounters counters_;
  RoutedSocket socket_;
  std::vector<Authenticator> authenticators_;
  std::string envelope_;
};

class RelayHost {
 public:
  /// Adds the host's nodes to the peers of `concentrator`.
  RelayHost(const Peer& bus_node, NodeConfig& concentrator, bool is_bundled)
      : first_index_(bus_node.id.index * relays_per_host),
        control_(bus_node, concentrator.self, Channel::control, is_bundled),
        reports_(bus_node, concentrator.self, Channel::report, is_bundled) {
    if (is_bundled) {
      concentrator.peers.push_back(bus_node);
    }
    // Envelope keys depend on the node's id too, so they still differ for each relay.
    const KeyPair keys = derive_key_pair(generate_key_seed());
    const Endpoint endpoint = bus_node.get_endpoint(gateway_port_offset);
    for (std::uint32_t index = first_index_; index < first_index_ + relays_per_host; ++index) {
      const NodeId id{Role::relay, index};
      concentrator.peers.push_back(
          {id, keys.public_key, bus_node.host_index, endpoint.address, endpoint.port});
      control_.add_relay(id, keys);
      reports_.add_relay(id, keys);
    }
  }

  void send_until_stopped(const Grid& grid, const HostClock& clock, const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Now now = clock.get_now();
      const GridTime time = floor_to_sample(now.grid);
      send_sample(grid, time);
      std::this_thread::sleep_until(now.monotonic + (time + sample_period - now.grid));
    }
  }

 private:
  void send_sample(const Grid& grid, GridTime time) {
    for (std::uint32_t index = first_index_; index < first_index_ + relays_per_host; ++index) {
      const FeederId feeder{index};
      const std::int64_t phase = time.time_since_epoch() / sample_period + index;
      if (phase % samples_per_report == 0) {
        const Report report{.sample_time = time,
                            .table_version = TableVersion{~0ULL},
                            .feeder = feeder,
                            .frequency_hz = 50,
                            .voltage_pu = 1,
                            .load_mw = 1,
                            .breaker = BreakerState{}};
        reports_.queue_payload(time, feeder, view_bytes(encode_report(report)));
      }
      if (phase % samples_per_status == 0) {
        wire::Message message;
        wire::RelayStatus& status = *message.mutable_relay_status();
        status.set_read_ns(to_nanoseconds(time));
        status.set_synced_mask(~0ULL);
        status.mutable_operation_counts()->Resize(std::ssize(grid[grid[feeder].substation].feeders),
                                                  0);
        control_.queue_payload(time, feeder, message.SerializeAsString());
      }
    }
    control_.flush_payloads();
    reports_.flush_payloads();
  }

  std::uint32_t first_index_;
  RelayChannels control_;
  RelayChannels reports_;
};

/// Slices of the usual size. A concentrator does not verify their signatures.
Outbox make_table(const Grid& grid, GridTime now) {
  wire::TableSlice slice;
  wire::TableHeader& header = *slice.mutable_header();
  header.set_version(now.time_since_epoch() / 1ms);
  header.set_planned_ns(to_nanoseconds(now));
  header.mutable_unit_output_mw()->Resize(std::ssize(grid.units), 1);
  header.add_orders();
  Outbox outbox;
  for (const Substation& substation : grid.substations) {
    slice.clear_rows();
    for (const FeederId feeder : substation.feeders) {
      wire::TableRow& row = *slice.add_rows();
      row.set_feeder(to_index(feeder));
      row.set_state(wire::FEEDER_ARMED);
      row.set_load_mw(1);
      row.set_echo_boot_id(1);
      row.set_echo_monotonic_ns(1);
      wire::RankPosition& position = *row.add_positions();
      position.set_rank(to_index(feeder) + 1);
      position.set_preceding_mw(1);
    }
    const auto message = std::make_shared<wire::Message>();
    message->mutable_table_slice()->set_slice(slice.SerializeAsString());
    message->mutable_table_slice()->set_signature(std::string(64, 's'));
    outbox.push_back({concentrator_id, message});
  }
  return outbox;
}

/// Sends a table, and waits for the counters that the concentrator sends once a second. Returns how
/// many reports it has authenticated.
std::uint64_t exchange_table_for_report_count(const Grid& grid, const HostClock& clock,
                                              ControlChannel& leader) {
  Outbox table = make_table(grid, clock.get_now().grid);
  leader.send_messages(clock.get_now(), table);
  std::optional<std::uint64_t> report_count;
  while (!report_count) {
    wait_until_readable({leader.get_descriptor()}, clock.get_now().monotonic + 1s);
    leader.receive_messages(clock.get_now(), [&](NodeId, const wire::Message& message) {
      if (message.has_node_counters()) {
        const auto& counters = message.node_counters().counters();
        report_count = counters.at("reports_accepted") + counters.at("reports_superseded");
      }
    });
  }
  return *report_count;
}

/// Runs the daemon on the calling thread's core, which that thread gives up meanwhile.
class PinnedDaemon {
 public:
  explicit PinnedDaemon(const NodeConfig& config) {
    sched_getaffinity(0, sizeof all_cores_, &all_cores_);
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    pid_ = fork();
    if (pid_ < 0) {
      throw std::system_error(errno, std::generic_category(), "fork");
    }
    if (pid_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      sched_setaffinity(0, sizeof cores, &cores);
      serve_concentrator(config);
      _exit(0);
    }
    CPU_XOR(&cores, &cores, &all_cores_);
    sched_setaffinity(0, sizeof cores, &cores);
  }

  ~PinnedDaemon() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
    sched_setaffinity(0, sizeof all_cores_, &all_cores_);
  }

  double get_cpu_time_s() const {
    clockid_t clock{};
    clock_getcpuclockid(pid_, &clock);
    timespec time{};
    clock_gettime(clock, &time);
    return to_seconds(time.tv_sec * 1s + time.tv_nsec * 1ns);
  }

 private:
  cpu_set_t all_cores_{};
  pid_t pid_ = 0;
};

/// Each iteration lasts 1 s. `cores` is the share of its core that the daemon used.
void serve_shard(benchmark::State& state) {
  const Grid grid = load_grid({}, relay_count);
  TestNodes nodes;
  nodes.add_node(concentrator_id);
  const HostClock clock(nodes.make_config(concentrator_id).runtime_directory);
  std::deque<ControlChannel> coordinators;
  for (std::uint32_t index = 0; index < server_counts.coordinator_count; ++index) {
    nodes.add_node({Role::coordinator, index});
    coordinators.emplace_back(nodes.make_config({Role::coordinator, index}), GridTime());
  }
  NodeConfig config = nodes.make_config(concentrator_id);
  config.server_counts = server_counts;
  config.relay_count = relay_count;
  map_bus_layout(config.runtime_directory)->clock_offset_ns = 1;
  std::deque<RelayHost> hosts;
  for (std::uint32_t index = 0; index < host_count; ++index) {
    nodes.add_node({Role::bus, index}, index + 1);
    hosts.emplace_back(nodes.make_config({Role::bus, index}).self, config, state.range(0) != 0);
  }

  const PinnedDaemon daemon(config);
  std::deque<std::jthread> senders;
  for (RelayHost& host : hosts) {
    senders.emplace_back(
        [&](const std::stop_token& stop) { host.send_until_stopped(grid, clock, stop); });
  }
  std::uint64_t start_count = 0;
  for (int second = 0; second < warm_up_duration_s; ++second) {
    start_count = exchange_table_for_report_count(grid, clock, coordinators.front());
  }
  const double start_cpu_time_s = daemon.get_cpu_time_s();
  std::uint64_t end_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    end_count = exchange_table_for_report_count(grid, clock, coordinators.front());
  }
  state.SetItemsProcessed(static_cast<std::int64_t>(end_count - start_count));
  state.counters["cores"] = {daemon.get_cpu_time_s() - start_cpu_time_s,
                             benchmark::Counter::kIsRate};
}

BENCHMARK(serve_shard)
    ->ArgName("bundled")
    ->Arg(0)
    ->Arg(1)
    ->Iterations(5)
    ->UseRealTime()
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace zomara
