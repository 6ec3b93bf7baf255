#pragma once

#include "common/bus/clock.hpp"
#include "common/runtime/worker_thread.hpp"
#include "common/transport/link_conditions.hpp"
#include "ops/supervisor/node_processes.hpp"
#include "sim/control/messages.hpp"

namespace zomara {

/// Applies real faults to one host's processes, disks and links. One thread starts each fault at
/// its time. Another copies disks and restarts nodes, which can take a second on a busy host.
class FaultInjector {
 public:
  /// The arguments must outlive this object.
  FaultInjector(const HostConfig& config, const HostClock& clock, NodeProcesses& processes);

  /// Returns at once. Actions must arrive in the order of their times.
  void submit_action(const ControlNode& action);

  // These have taken effect when they return.
  void submit_action(const SnapshotDisks& action);
  void submit_action(const SetNetworkConditions& action);
  void submit_action(const SetStormFactor& action);

  /// Waits for every submitted action, then ends every fault.
  void heal_faults();

  TakeAppliedActions::Reply take_applied_actions();

 private:
  std::filesystem::path get_snapshot_directory(NodeId node) const;
  void apply_action(const ControlNode& action);
  void restart_node(const ControlNode& action, std::uint64_t kill_count);
  void replace_disk(NodeId node, RestartDisk disk);
  void record_action(ControlNode action);

  const HostConfig& config_;
  const HostClock& clock_;
  NodeProcesses& processes_;
  LinkConditionsWriter links_;
  std::mutex applied_actions_mutex_;
  std::vector<ControlNode> applied_actions_;
  WorkerThread restart_thread_;
  WorkerThread timer_thread_;
};

}  // namespace zomara
