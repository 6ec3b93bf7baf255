#include "ops/update/restart_plan.hpp"

#include <algorithm>

namespace zomara {
namespace {

bool is_server(NodeId node) {
  return node.role == Role::store || node.role == Role::coordinator ||
         node.role == Role::concentrator;
}

std::vector<NodeObservation> select_within_limit(const std::vector<NodeObservation>& nodes,
                                                 std::size_t max_count) {
  // The revision may be what repairs a node that is out of service, so that one goes first. A store
  // member may only be rejoining, which a restart would delay.
  std::vector<NodeObservation> selected;
  std::ranges::copy_if(nodes, std::back_inserter(selected), [](const NodeObservation& node) {
    return node.needs_restart && !node.is_in_service && node.id.role != Role::store;
  });
  const std::size_t unavailable_count =
      std::ranges::count(nodes, false, &NodeObservation::is_in_service);
  const std::size_t waiting_count = unavailable_count - selected.size();
  std::ranges::copy_if(nodes, std::back_inserter(selected), [](const NodeObservation& node) {
    return node.needs_restart && node.is_in_service;
  });
  selected.resize(std::min(selected.size(), max_count - std::min(max_count, waiting_count)));
  return selected;
}

}  // namespace

std::set<NodeId> list_deferred_nodes(const std::vector<NodeId>& previous_nodes,
                                     const std::vector<NodeId>& nodes) {
  const auto is_field_node = [](NodeId node) {
    return node.role == Role::relay || node.role == Role::meter || node.role == Role::bus ||
           node.role == Role::devices;
  };
  std::set<NodeId> deferred_nodes;
  if (!std::ranges::all_of(nodes, is_field_node)) {
    std::ranges::copy_if(nodes, std::inserter(deferred_nodes, deferred_nodes.end()), is_field_node);
    for (const NodeId node : previous_nodes) {
      deferred_nodes.erase(node);
    }
  }
  return deferred_nodes;
}

bool has_relays_beside_servers(const std::vector<NodeId>& nodes,
                               const ServerCounts& server_counts) {
  const auto count_nodes = [&](Role role) -> std::size_t {
    return std::ranges::count(nodes, role, &NodeId::role);
  };
  return count_nodes(Role::relay) > 0 && std::ranges::any_of(nodes, is_server) &&
         (count_nodes(Role::coordinator) < server_counts.coordinator_count ||
          count_nodes(Role::concentrator) < server_counts.concentrator_count);
}

std::size_t postpone_field_upgrades(std::vector<NodeObservation>& nodes) {
  return std::erase_if(nodes, [](const NodeObservation& node) {
    return node.is_program_replaced && !is_server(node.id);
  });
}

std::vector<NodeObservation> select_restarts(std::span<const NodeObservation> nodes,
                                             std::size_t max_relay_count) {
  std::vector<NodeObservation> relays;
  std::vector<NodeObservation> servers;
  for (const NodeObservation& node : nodes) {
    (node.id.role == Role::relay ? relays : servers).push_back(node);
  }
  if (std::ranges::all_of(servers, &NodeObservation::is_updated)) {
    return select_within_limit(relays, max_relay_count);
  }
  return select_within_limit(
      servers, std::ranges::any_of(servers, &NodeObservation::is_store_degraded) ? 0 : 1);
}

}  // namespace zomara
