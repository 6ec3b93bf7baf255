#include "sim/scenario/fault_planner.hpp"

namespace zomara {
namespace {

bool is_network_event(const ScenarioEvent& event) {
  return event.type == EventType::network || event.type == EventType::report_storm;
}

FaultType get_process_fault_type(const ScenarioEvent& event) {
  if (event.type == EventType::crash) {
    return FaultType::crash;
  }
  return event.type == EventType::pause ? FaultType::pause : FaultType::isolate;
}

}  // namespace

SnapshotDisks FaultPlanner::make_snapshot_action(
    const std::vector<std::vector<FeederId>>& selections) const {
  std::set<NodeId> nodes;
  for (std::size_t index = 0; index < scenario_.events.size(); ++index) {
    if (scenario_.events[index].disk == RestartDisk::old) {
      nodes.merge(select_nodes(scenario_.events[index], selections[index], false));
    }
  }
  return {{nodes.begin(), nodes.end()}};
}

void FaultPlanner::start_fault(const ScenarioEvent& event, const std::vector<FeederId>& relays,
                               double now_s, ExecutorOutput& output) {
  const double end_s = scenario_.get_end_s(event);
  if (is_network_event(event)) {
    tracker_.update_network(event, true, output);
  } else if (event.type == EventType::sensor_fault) {
    for (const FeederId relay : relays) {
      record_.sensor_faults.push_back({event.at_s, end_s, relay});
    }
  } else if (event.type == EventType::breaker_stuck) {
    for (const FeederId relay : relays) {
      record_.faults.push_back({event.at_s, end_s, to_node(relay), FaultType::breaker_stuck});
    }
  } else if (event.is_node_fault()) {
    for (const NodeId node : select_nodes(event, relays, true)) {
      const std::size_t row_index = record_.faults.size();
      record_.faults.push_back(
          {now_s, end_s, node, get_process_fault_type(event), event.direction});
      active_rows_.emplace(&event, row_index);
      tracker_.update_node(event, {.node = node, .fault_index = row_index}, output);
    }
  }
}

void FaultPlanner::end_fault(const ScenarioEvent& event, double now_s, ExecutorOutput& output) {
  if (is_network_event(event)) {
    tracker_.update_network(event, false, output);
  }
  for (auto [entry, end] = active_rows_.equal_range(&event); entry != end; ++entry) {
    FaultRow& row = record_.faults[entry->second];
    row.end_s = now_s;
    tracker_.update_node(
        event, {.node = row.node, .fault_index = entry->second, .is_fault_start = false}, output);
  }
  active_rows_.erase(&event);
}

std::set<NodeId> FaultPlanner::select_nodes(const ScenarioEvent& event,
                                            const std::vector<FeederId>& relays,
                                            bool is_leader_known) const {
  std::set<NodeId> nodes;
  for (const FeederId relay : relays) {
    nodes.insert(to_node(relay));
  }
  for (const auto& [role, kind, index] : event.nodes) {
    if (kind == NodeSelector::Kind::index) {
      nodes.insert({role, index});
    } else if (kind == NodeSelector::Kind::leader && is_leader_known) {
      nodes.insert({role, select_leader(role)});
    } else {
      for (NodeId node{role}; node.index < get_server_count(scenario_.server_counts, role);
           ++node.index) {
        nodes.insert(node);
      }
    }
  }
  return nodes;
}

std::uint32_t FaultPlanner::select_leader(Role role) const {
  if (const std::optional<std::uint32_t> leader = find_leader_(role)) {
    return *leader;
  }
  for (std::uint32_t index = 0; index < get_server_count(scenario_.server_counts, role); ++index) {
    if (!tracker_.has_fault({role, index})) {
      return index;
    }
  }
  return 0;
}

}  // namespace zomara
