#pragma once

#include <sys/types.h>

#include <set>
#include <span>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/options.hpp"

namespace zomara {

struct NodeObservation {
  NodeId id;
  pid_t pid = 0;  ///< 0 if the node has no process.
  bool needs_restart = false;
  bool needs_reload = false;
  bool is_in_service = false;
  bool is_store_degraded = false;  ///< For a store member: one of the members is out of service.
  bool is_program_replaced = false;

  bool is_updated() const { return is_in_service && !needs_restart && !needs_reload; }
};

/// Returns the relays and gateways that a revision adds to a host with a server. They can enter
/// service only after the hosts that follow this one have the revision, so nothing waits for them.
std::set<NodeId> list_deferred_nodes(const std::vector<NodeId>& previous_nodes,
                                     const std::vector<NodeId>& nodes);

/// True if a host with `nodes` has both relays and a server, and another host has a coordinator or
/// a concentrator. That host may run the previous release, with which updated relays cannot work.
bool has_relays_beside_servers(const std::vector<NodeId>& nodes, const ServerCounts& server_counts);

/// Removes the running nodes other than servers whose program has been replaced, and
/// returns their count.
std::size_t postpone_field_upgrades(std::vector<NodeObservation>& nodes);

/// Returns the nodes to restart now, in the order of `nodes`: one server at a time, and then as
/// many relays as keep at most `max_relay_count` out of service. So a revision that breaks the
/// nodes that run it spreads no further. No server restarts while the store is degraded, because
/// the failed host may also have run a coordinator and a concentrator.
std::vector<NodeObservation> select_restarts(std::span<const NodeObservation> nodes,
                                             std::size_t max_relay_count);

}  // namespace zomara
