#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/config/node_config.hpp"
#include "common/protocol/envelope.hpp"

namespace zomara {

/// UDP, on the plant and on bus nodes. Bus nodes also use `bus_port_offset`.
inline constexpr std::uint16_t clock_port_offset = 5;
/// UDP, on bus nodes: the concentrators' bundles for the host's relays.
inline constexpr std::uint16_t gateway_port_offset = 6;

/// A host with relays runs one bus node for each lane. The lanes are redundant paths for samples,
/// commands and wide-area traffic. Both are always active, so a failure needs no detection.
inline constexpr std::size_t lane_count = 2;

/// To how many of a host's lanes a concentrator sends each summary. With one, they take turns.
constexpr std::size_t get_summary_copy_count(const SystemOptions& options) {
  return options.link_kbit_s > 0 ? 1 : lane_count;
}

/// The bus nodes among a node's peers.
class BusNodes {
 public:
  explicit BusNodes(const NodeConfig& config);

  /// The result is by lane.
  std::span<const Peer> get_nodes(std::uint32_t host_index) const;

  std::size_t get_lane(const Peer& bus_node) const;

 private:
  std::map<std::uint32_t, std::vector<Peer>> nodes_by_host_;
};

/// Where a node sends the envelopes for `destination`.
struct NodeRoute {
  NodeId destination;
  Endpoint next_hop;
  bool is_bundled = false;
};

constexpr bool is_wide_area(Channel channel) {
  return channel == Channel::control || channel == Channel::report;
}

constexpr bool is_on_process_bus(Role role) { return role == Role::plant || role == Role::bus; }

/// Whether a node of the role `self` exchanges envelopes with one of the role `peer` on `channel`.
constexpr bool uses_channel(Role self, Role peer, Channel channel) {
  if (self == Role::bus && peer == Role::bus) {
    return false;
  }
  return self == Role::relay ? !is_on_process_bus(peer)
                             : is_wide_area(channel) || is_on_process_bus(peer);
}

/// Where `peer` receives `channel`. The port is 0 if its role only sends on that channel.
Endpoint get_channel_endpoint(const Peer& peer, Channel channel);

/// A node's routes to its peers. A concentrator reaches a relay through a gateway of the relay's
/// host, if it has one: that of the relay's lane in `lane_by_feeder`. All other routes are direct.
std::vector<NodeRoute> list_node_routes(const NodeConfig& config, Channel channel,
                                        std::span<const std::uint8_t> lane_by_feeder);

}  // namespace zomara
