#include "common/transport/routes.hpp"

#include <algorithm>
#include <array>

namespace zomara {

BusNodes::BusNodes(const NodeConfig& config) {
  for (const Peer& peer : config.peers) {
    if (peer.id.role == Role::bus && get_nodes(peer.host_index).size() < lane_count) {
      nodes_by_host_[peer.host_index].push_back(peer);
    }
  }
}

std::span<const Peer> BusNodes::get_nodes(std::uint32_t host_index) const {
  const auto entry = nodes_by_host_.find(host_index);
  return entry == nodes_by_host_.end() ? std::span<const Peer>() : entry->second;
}

std::size_t BusNodes::get_lane(const Peer& bus_node) const {
  const std::span<const Peer> nodes = get_nodes(bus_node.host_index);
  return std::ranges::find(nodes, bus_node.id, &Peer::id) - nodes.begin();
}

Endpoint get_channel_endpoint(const Peer& peer, Channel channel) {
  if (channel == Channel::report && peer.id.role != Role::concentrator) {
    return {peer.address, 0};
  }
  constexpr std::array port_offsets = {control_port_offset, report_port_offset, bus_port_offset,
                                       clock_port_offset};
  return peer.get_endpoint(port_offsets[to_index(channel)]);
}

std::vector<NodeRoute> list_node_routes(const NodeConfig& config, Channel channel,
                                        std::span<const std::uint8_t> lane_by_feeder) {
  const BusNodes bus_nodes(config);
  std::vector<NodeRoute> routes;
  for (const Peer& peer : config.peers) {
    const std::span<const Peer> gateways = bus_nodes.get_nodes(peer.host_index);
    if (config.self.id.role == Role::concentrator && peer.id.role == Role::relay &&
        !gateways.empty()) {
      const std::size_t lane =
          peer.id.index < lane_by_feeder.size() ? lane_by_feeder[peer.id.index] : 0;
      routes.push_back(
          {peer.id, gateways[lane % gateways.size()].get_endpoint(gateway_port_offset), true});
    } else if (uses_channel(config.self.id.role, peer.id.role, channel)) {
      routes.push_back({peer.id, get_channel_endpoint(peer, channel)});
    }
  }
  return routes;
}

}  // namespace zomara
