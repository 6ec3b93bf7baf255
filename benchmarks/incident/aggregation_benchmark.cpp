// One exchange of shard loads between concentrators, on loopback and one thread: all to all,
// against a tree of two levels that sums them on the way up and sends the total down.

#include <deque>

#include <benchmark/benchmark.h>

#include "common/core/random.hpp"
#include "common/transport/control_channel.hpp"
#include "concentrator/incident/rank_histogram.hpp"

namespace zomara {
namespace {

constexpr std::uint32_t rank_count = RankHistogram::fine_bin_count;

class Exchange {
 public:
  explicit Exchange(std::uint32_t node_count) : busy_times(node_count) {
    std::vector<NodeConfig> configs;
    std::vector<Peer> peers;
    for (std::uint32_t index = 0; index < node_count; ++index) {
      const KeyPair keys = derive_key_pair(generate_key_seed());
      peers.push_back({{Role::concentrator, index},
                       keys.public_key,
                       0,
                       "127.63.0.2",
                       static_cast<std::uint16_t>(9000 + 10 * index)});
      configs.push_back({.self = peers.back(), .keys = keys});
    }
    Random random(1);
    for (NodeConfig& config : configs) {
      config.peers = peers;
      channels_.emplace_back(config, now_.grid);
      shards_.emplace_back(rank_count, rank_count);
      for (std::uint32_t rank = 1; rank <= rank_count; ++rank) {
        const double mw = std::exp(random.draw_normal());
        shards_.back().add_load(rank, mw);
        total_mw_ += mw;
      }
    }
  }

  void exchange_flat() {
    sums_ = shards_;
    for (std::uint32_t index = 0; index < sums_.size(); ++index) {
      send_sum(index, 0, sums_.size());
    }
    receive_sums(false);
  }

  void exchange_tree(std::uint32_t group_size) {
    sums_ = shards_;
    for (std::uint32_t index = 0; index < sums_.size(); ++index) {
      const std::uint32_t parent = index - index % group_size;
      send_sum(index, parent, parent + 1);
    }
    receive_sums(false);
    for (std::uint32_t index = 0; index < sums_.size(); index += group_size) {
      send_sum(index, 0, 1);
    }
    receive_sums(false);
    send_sum(0, 0, sums_.size());
    receive_sums(true);
  }

  double get_error_percent() const {
    double sum_mw = 0;
    for (std::uint32_t rank = 1; rank <= rank_count; ++rank) {
      sum_mw += sums_.back().get_load_mw(rank);
    }
    return 100 * std::abs(sum_mw / total_mw_ - 1);
  }

  std::vector<Duration> busy_times;
  std::size_t datagram_count = 0;

 private:
  void send_sum(std::uint32_t sender, std::uint32_t first, std::uint32_t end) {
    const MonotonicTime start = std::chrono::steady_clock::now();
    const auto message = std::make_shared<wire::Message>();
    sums_[sender].write_message(
        *message->mutable_shard_update()->mutable_load()->mutable_available());
    Outbox outbox;
    for (std::uint32_t index = first; index < end; ++index) {
      if (index != sender) {
        outbox.push_back({{Role::concentrator, index}, message});
      }
    }
    channels_[sender].send_messages(now_, outbox);
    busy_times[sender] += std::chrono::steady_clock::now() - start;
  }

  void receive_sums(bool is_total) {
    for (std::size_t index = 0; index < sums_.size(); ++index) {
      const MonotonicTime start = std::chrono::steady_clock::now();
      channels_[index].receive_messages(now_, [&](NodeId, const wire::Message& message) {
        if (is_total) {
          sums_[index] = {rank_count, rank_count};
        }
        sums_[index].add_message(message.shard_update().load().available());
        ++datagram_count;
      });
      busy_times[index] += std::chrono::steady_clock::now() - start;
    }
  }

  Now now_{MonotonicTime(1s), GridTime(1000s)};
  std::deque<ControlChannel> channels_;
  std::vector<RankHistogram> shards_;
  std::vector<RankHistogram> sums_;
  double total_mw_ = 0;
};

/// A group size of 0 selects the flat exchange.
void aggregate_loads(benchmark::State& state) {
  Exchange exchange(state.range(0));
  for ([[maybe_unused]] const auto iteration : state) {
    state.range(1) == 0 ? exchange.exchange_flat() : exchange.exchange_tree(state.range(1));
  }
  state.counters["busiest_us"] =
      1e6 * to_seconds(std::ranges::max(exchange.busy_times)) / state.iterations();
  state.counters["datagrams"] = exchange.datagram_count / state.iterations();
  state.counters["error_percent"] = exchange.get_error_percent();
}

BENCHMARK(aggregate_loads)
    ->ArgNames({"concentrators", "group"})
    ->ArgsProduct({{4, 16, 32}, {0, 4}})
    ->Iterations(300)
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace zomara
