#pragma once

#include "supervisor/node_processes.hpp"
#include "transport/link_conditions.hpp"

namespace zomara {

/// Applies real faults to one host's processes, disks and links.
class FaultInjector {
 public:
  /// Both arguments must outlive this object.
  FaultInjector(const HostConfig& config, NodeProcesses& processes)
      : config_(config), processes_(processes), links_(config.runtime_directory) {}

  void apply_action(const SnapshotDisks& action);
  void apply_action(const ControlNode& action);
  void apply_action(const SetNetworkConditions& action);
  void apply_action(const SetStormFactor& action);

  void heal_faults();

 private:
  std::filesystem::path get_snapshot_directory(NodeId node) const;
  void restart_node(NodeId node, RestartDisk disk);

  const HostConfig& config_;
  NodeProcesses& processes_;
  LinkConditionsWriter links_;
};

}  // namespace zomara
