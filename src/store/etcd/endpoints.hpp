#pragma once

#include <vector>

#include "common/config/node_config.hpp"

namespace zomara {

/// A store member's TCP ports, as offsets from `Peer::first_port`. All need mutual TLS.
enum class StorePort : std::uint16_t {
  client = 1,      ///< etcd's API, open only while the member may confirm writes.
  peer = 2,        ///< etcd's Raft transport.
  membership = 3,  ///< etcd's API, always open, for members that rejoin.
  supervisor = 4,
  local_peer = 5,  ///< Where etcd itself listens for Raft, on a loopback address.
};

/// etcd 3.5 omits TLS on a Unix peer socket, so it listens on TCP. The address keeps the last three
/// bytes of the member's, so members on one machine do not collide.
inline Endpoint get_local_peer_endpoint(const Peer& member) {
  Endpoint endpoint = member.get_endpoint(to_index(StorePort::local_peer));
  endpoint.address.replace(0, endpoint.address.find('.'), "127");
  return endpoint;
}

/// Returns `port` of each store member, by member index.
inline std::vector<Endpoint> get_store_endpoints(const NodeConfig& config, StorePort port) {
  std::vector<Endpoint> endpoints;
  for (const Peer& peer : config.peers) {
    if (peer.id.role == Role::store) {
      endpoints.resize(std::max<std::size_t>(endpoints.size(), peer.id.index + 1));
      endpoints[peer.id.index] = peer.get_endpoint(to_index(port));
    }
  }
  return endpoints;
}

constexpr std::size_t get_majority(std::size_t member_count) { return member_count / 2 + 1; }

}  // namespace zomara
