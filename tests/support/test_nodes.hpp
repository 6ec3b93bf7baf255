#pragma once

#include <unistd.h>

#include <map>

#include <fmt/core.h>

#include "common/config/node_config.hpp"
#include "common/core/grid.hpp"
#include "common/core/process_bus.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {

/// Nodes with keys, on a loopback address that no other test process uses.
class TestNodes {
 public:
  void add_node(NodeId id, std::uint32_t host_index = 0) {
    const pid_t pid = getpid();
    keys_[id] = derive_key_pair(generate_key_seed());
    peers_.push_back(
        {.id = id,
         .public_key = keys_[id].public_key,
         .host_index = host_index,
         .address = fmt::format("127.{}.{}.{}", 64 + (pid >> 16), (pid >> 8) & 255, pid & 255),
         .first_port = static_cast<std::uint16_t>(20000 + server_port_count * peers_.size())});
  }

  NodeConfig make_config(NodeId id) const {
    NodeConfig config{.keys = keys_.at(id), .peers = peers_, .has_fault_injection = true};
    for (const Peer& peer : peers_) {
      if (peer.id == id) {
        config.self = peer;
      }
    }
    config.data_directory = directory_ / fmt::format("{}-{}", to_string(id.role), id.index);
    config.runtime_directory = directory_ / fmt::format("host-{}", config.self.host_index);
    return config;
  }

 private:
  TemporaryDirectory directory_;
  std::vector<Peer> peers_;
  std::map<NodeId, KeyPair> keys_;
};

/// A grid with only what the process bus uses: substations of `feeder_count` feeders each.
inline Grid make_bus_grid(std::size_t substation_count, std::uint32_t feeder_count) {
  Grid grid;
  for (std::size_t substation = 0; substation < substation_count; ++substation) {
    grid.substations.emplace_back();
    for (std::uint32_t breaker_index = 0; breaker_index < feeder_count; ++breaker_index) {
      grid.substations.back().feeders.push_back(to_id<FeederId>(grid.feeders.size()));
      grid.feeders.push_back(
          {.substation = to_id<SubstationId>(substation), .breaker_index = breaker_index});
    }
  }
  return grid;
}

inline GridTime floor_to_sample(GridTime time) {
  return time - time.time_since_epoch() % sample_period;
}

}  // namespace zomara
