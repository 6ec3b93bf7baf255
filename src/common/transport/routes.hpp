#pragma once

#include <vector>

#include "common/config/node_config.hpp"
#include "common/protocol/envelope.hpp"

namespace zomara {

/// UDP, on the plant and on bus nodes. Bus nodes also use `bus_port_offset`.
inline constexpr std::uint16_t clock_port_offset = 5;
/// UDP, on the same nodes: the host's gateways.
inline constexpr std::uint16_t control_gateway_port_offset = 6;
inline constexpr std::uint16_t report_gateway_port_offset = 7;

/// Where a node sends the envelopes for `destination`.
struct NodeRoute {
  NodeId destination;
  Endpoint next_hop;
  bool is_bundled = false;
};

constexpr bool is_wide_area(Channel channel) {
  return channel == Channel::control || channel == Channel::report;
}

/// Each host has exactly one such node, which also runs the host's gateways.
constexpr bool is_on_process_bus(Role role) { return role == Role::plant || role == Role::bus; }

/// Whether nodes of `role` send or receive on `channel`.
constexpr bool uses_channel(Role role, Channel channel) {
  return is_wide_area(channel) || is_on_process_bus(role);
}

/// Where `peer` receives `channel`. The port is 0 if its role only sends on that channel.
Endpoint get_channel_endpoint(const Peer& peer, Channel channel);

/// Where the gateway in `bus_node` receives the wide-area `channel`.
Endpoint get_gateway_endpoint(const Peer& bus_node, Channel channel);

/// A node's routes to its peers. Between a relay and a concentrator on another host, both
/// directions pass the gateway of the relay's host, if `config` lists its node. All others
/// are direct.
std::vector<NodeRoute> list_node_routes(const NodeConfig& config, Channel channel);

/// The routes of the gateway in the bus node `config.self`: to its host's relays, and bundled to
/// the concentrators. It has no others, so it cannot be made to send anywhere else.
std::vector<NodeRoute> list_gateway_routes(const NodeConfig& config, Channel channel);

}  // namespace zomara
