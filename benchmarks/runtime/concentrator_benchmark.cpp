// One concentrator and the sockets of its relays, all on one thread.

#include <sys/resource.h>

#include <deque>

#include <benchmark/benchmark.h>

#include "common/input/grid_files.hpp"
#include "common/protocol/packing.hpp"
#include "common/transport/control_channel.hpp"
#include "concentrator/daemon/report_receiver.hpp"
#include "concentrator/reports/concentrator.hpp"

namespace zomara {
namespace {

constexpr NodeId concentrator_id{Role::concentrator, 0};

NodeConfig make_node(NodeId id, std::uint16_t port) {
  const KeyPair keys = derive_key_pair(generate_key_seed());
  return {.self = {id, keys.public_key, 0, "127.63.0.1", port}, .keys = keys};
}

struct Shard {
  Shard(std::uint32_t relay_count, Channel channel, const SocketOptions& options) {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    for (std::uint32_t index = 0; index < relay_count; ++index) {
      NodeConfig relay = make_node({Role::relay, index}, 10'000 + index);
      relay.peers = {config.self};
      config.peers.push_back(relay.self);
      relays.emplace_back(relay, channel, now.grid, options);
    }
  }

  void send_report(std::size_t feeder, int copy_count) {
    const EncodedReport report = encode_report({.sample_time = now.grid,
                                                .feeder = to_id<FeederId>(feeder),
                                                .frequency_hz = 50,
                                                .voltage_pu = 1,
                                                .breaker = BreakerState{}});
    for (int copy = 0; copy < copy_count; ++copy) {
      relays[feeder].queue_payload(now, concentrator_id, view_bytes(report));
    }
    relays[feeder].flush_payloads(now);
  }

  Now now{MonotonicTime(1s), GridTime(1000s)};
  NodeConfig config = make_node(concentrator_id, 9'000);
  std::deque<SecureChannel> relays;
};

template <typename Function>
double time_call_s(const Function& function) {
  const MonotonicTime start = std::chrono::steady_clock::now();
  function();
  return to_seconds(std::chrono::steady_clock::now() - start);
}

/// Times the concentrator's side of one sample of 10,000 relays: receiving, authentication,
/// decoding and its node logic. `with_senders` also counts the relays' side, which on loopback
/// includes the kernel's whole receive path.
void receive_reports(benchmark::State& state) {
  constexpr std::uint32_t relay_count = 10'000;
  constexpr std::uint32_t relays_per_wake = 500;
  const int storm_factor = static_cast<int>(state.range(0));
  const bool use_offload = state.range(1) != 0;
  const Grid grid = load_grid({}, relay_count);
  Shard shard(relay_count, Channel::report, {1, false, use_offload});
  ReportReceiver receiver(shard.config, relay_count, shard.now.grid,
                          {static_cast<std::size_t>(state.range(2)), use_offload});
  Concentrator concentrator(grid, {}, {.concentrator_count = 2}, 0);
  ReportBatch batch;
  Outbox outbox;
  const auto run_sample = [&] {
    shard.now = {shard.now.monotonic + sample_period, shard.now.grid + sample_period};
    double elapsed_s = 0;
    for (std::uint32_t feeder = 0; feeder < relay_count; ++feeder) {
      shard.send_report(feeder, storm_factor);
      if ((feeder + 1) % relays_per_wake == 0) {
        elapsed_s += time_call_s([&] {
          while (receiver.receive_reports(shard.now)) {
          }
        });
      }
    }
    return elapsed_s + time_call_s([&] {
             receiver.take_batch(batch);
             concentrator.handle_reports(shard.now, batch);
             concentrator.handle_timer(shard.now, outbox);
             outbox.clear();
           });
  };
  run_sample();  // Derives the keys.

  const EventCounter& accepted = receiver.get_counters().received[0];
  const std::uint64_t initial_count = accepted.get_count();
  const double total_s = time_call_s([&] {
    for (auto _ : state) {
      state.SetIterationTime(run_sample());
    }
  });
  state.SetItemsProcessed(accepted.get_count() - initial_count);
  state.counters["with_senders"] = (accepted.get_count() - initial_count) / total_s;
  if (receiver.get_counters().has_drops()) {
    state.SkipWithError("reports were dropped; raise net.core.rmem_max");
  }
}

BENCHMARK(receive_reports)
    ->ArgNames({"storm", "offload", "batch"})
    ->Args({1, 1, 64})
    ->Args({1, 1, 1})
    ->Args({10, 1, 64})
    ->Args({10, 0, 64})
    ->Iterations(10)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

constexpr std::size_t summary_size = 64;

/// With `sealed` 0 it sends the same number of bare datagrams, which is the kernel's share.
void fan_out_summary(benchmark::State& state) {
  Shard shard(state.range(0), Channel::control, {.receive_batch_size = 1});
  ControlChannel channel(shard.config, shard.now.grid);
  ChannelCounters counters;
  UdpSocket bare_socket({shard.config.self.address, 0}, {}, counters);
  sockaddr_in address = to_socket_address(shard.config.self.get_endpoint());
  const std::string bare_datagram(summary_size + envelope_overhead, 'n');
  const auto message = std::make_shared<wire::Message>();
  message->mutable_model_chunk()->set_data(std::string(summary_size - 4, 'n'));
  Outbox outbox;
  const auto send_summary = [&] {
    for (const Peer& relay : shard.config.peers) {
      if (state.range(1) != 0) {
        outbox.push_back({relay.id, message});
      } else {
        address.sin_port = htons(relay.first_port);
        bare_socket.queue_datagram(address, bare_datagram);
      }
    }
    channel.send_messages(shard.now, outbox);
    bare_socket.flush_datagrams();
  };
  send_summary();  // Derives the keys.
  for (auto _ : state) {
    for (SecureChannel& relay : shard.relays) {
      if (!relay.receive_payloads(shard.now, [](NodeId, std::string_view) { return true; })) {
        state.SkipWithError("a relay received no summary");
        return;
      }
    }
    state.SetIterationTime(time_call_s(send_summary));
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}

// A shard is 307 of 460 relays with 3 concentrators, and 1,667 of 10,000 with 12.
BENCHMARK(fan_out_summary)
    ->ArgNames({"relays", "sealed"})
    ->ArgsProduct({{307, 1667, 10'000}, {0, 1}})
    ->Iterations(20)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace zomara
