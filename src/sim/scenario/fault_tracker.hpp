#pragma once

#include <map>
#include <set>

#include "sim/scenario/actions.hpp"

namespace zomara {

/// Merges overlapping faults into the actions that change a node's or the network's state.
class FaultTracker {
 public:
  /// Starts or ends a `crash`, `pause` or `isolate`. `action` has its `node`, `fault_index` and
  /// `is_fault_start` set, and is the template of each action appended.
  void update_node(const ScenarioEvent& event, ControlNode action, ExecutorOutput& output);

  /// Starts or ends a `network` or `report_storm`. Overlapping ones give each value's maximum.
  /// `event` must stay valid until it ends.
  void update_network(const ScenarioEvent& event, bool is_start, ExecutorOutput& output);

  bool has_fault(NodeId node) const;

 private:
  struct NodeFaults {
    int crash_count = 0;
    int pause_count = 0;
    int inbound_isolation_count = 0;
    int outbound_isolation_count = 0;
    RestartDisk disk = RestartDisk::keep;  ///< The greatest loss among the overlapping crashes.

    bool is_killed() const { return crash_count > 0; }
    bool is_paused() const { return pause_count > 0 && !is_killed(); }
  };

  std::map<NodeId, NodeFaults> nodes_;
  std::set<const ScenarioEvent*> network_events_;
};

}  // namespace zomara
