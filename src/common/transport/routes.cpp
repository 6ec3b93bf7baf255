#include "common/transport/routes.hpp"

#include <array>
#include <map>

namespace zomara {
namespace {

bool is_remote_relay_link(const Peer& relay, const Peer& concentrator) {
  return relay.id.role == Role::relay && concentrator.id.role == Role::concentrator &&
         relay.host_index != concentrator.host_index;
}

}  // namespace

Endpoint get_channel_endpoint(const Peer& peer, Channel channel) {
  if (channel == Channel::report && peer.id.role != Role::concentrator) {
    return {peer.address, 0};
  }
  constexpr std::array port_offsets = {control_port_offset, report_port_offset, bus_port_offset,
                                       clock_port_offset};
  return peer.get_endpoint(port_offsets[to_index(channel)]);
}

Endpoint get_gateway_endpoint(const Peer& bus_node, Channel channel) {
  return bus_node.get_endpoint(channel == Channel::control ? control_gateway_port_offset
                                                           : report_gateway_port_offset);
}

std::vector<NodeRoute> list_node_routes(const NodeConfig& config, Channel channel) {
  std::map<std::uint32_t, Endpoint> gateway_by_host;
  for (const Peer& peer : config.peers) {
    if (is_on_process_bus(peer.id.role)) {
      gateway_by_host[peer.host_index] = get_gateway_endpoint(peer, channel);
    }
  }
  const Peer& self = config.self;
  std::vector<NodeRoute> routes;
  for (const Peer& peer : config.peers) {
    const auto gateway =
        gateway_by_host.find((self.id.role == Role::relay ? self : peer).host_index);
    if (gateway != gateway_by_host.end() &&
        (is_remote_relay_link(self, peer) || is_remote_relay_link(peer, self))) {
      routes.push_back({peer.id, gateway->second, true});
    } else if (uses_channel(peer.id.role, channel)) {
      routes.push_back({peer.id, get_channel_endpoint(peer, channel)});
    }
  }
  return routes;
}

std::vector<NodeRoute> list_gateway_routes(const NodeConfig& config, Channel channel) {
  std::vector<NodeRoute> routes;
  for (const Peer& peer : config.peers) {
    const bool is_concentrator = peer.id.role == Role::concentrator;
    const bool is_local_relay =
        peer.id.role == Role::relay && peer.host_index == config.self.host_index;
    if (is_concentrator || (is_local_relay && channel == Channel::control)) {
      routes.push_back({peer.id, get_channel_endpoint(peer, channel), is_concentrator});
    }
  }
  return routes;
}

}  // namespace zomara
