#pragma once

#include <map>
#include <set>

#include "sim/scenario/fault_tracker.hpp"
#include "sim/scenario/scenario_executor.hpp"

namespace zomara {

/// Resolves the nodes of each fault, emits its actions and adds its rows to the record.
class FaultPlanner {
 public:
  /// `scenario` and `record` must outlive the planner.
  FaultPlanner(const Scenario& scenario, LeaderFinder find_leader, RunRecord& record)
      : scenario_(scenario), find_leader_(std::move(find_leader)), record_(record) {}

  /// Names every node that may restart with its old disk. `selections` is from `select_relays`.
  SnapshotDisks make_snapshot_action(const std::vector<std::vector<FeederId>>& selections) const;

  // Both ignore an event that is not a fault.
  void start_fault(const ScenarioEvent& event, const std::vector<FeederId>& relays, double now_s,
                   ExecutorOutput& output);
  void end_fault(const ScenarioEvent& event, double now_s, ExecutorOutput& output);

 private:
  std::set<NodeId> select_nodes(const ScenarioEvent& event, const std::vector<FeederId>& relays,
                                bool is_leader_known) const;
  std::uint32_t select_leader(Role role) const;

  const Scenario& scenario_;
  LeaderFinder find_leader_;
  RunRecord& record_;
  FaultTracker tracker_;
  std::multimap<const ScenarioEvent*, std::size_t> active_rows_;  ///< Into `RunRecord::faults`.
};

}  // namespace zomara
