#pragma once

#include <map>
#include <memory>

#include "common/config/host_config.hpp"
#include "common/config/node_status.hpp"
#include "common/core/time.hpp"
#include "ops/update/disturbance_monitor.hpp"
#include "ops/update/restart_plan.hpp"

namespace zomara {

class EtcdClient;

/// Compares a host's running nodes with the files in its directory and the installed programs. It
/// asks the supervisor nothing, so that may be of an older release.
class NodeMonitor {
 public:
  explicit NodeMonitor(const HostConfig& host);
  ~NodeMonitor();

  /// In restart order. Consecutive relays are in different substations, so that neighbours still
  /// read and log the breaker of a relay that restarts.
  std::vector<NodeObservation> observe_nodes(MonotonicTime now);

  /// Ends the node's process. The supervisor starts the next.
  void restart_node(const NodeObservation& node);

  /// Empty unless the host has a store member, and no node that measures or receives frequency.
  DisturbanceMonitor::StoreReader get_store_reader() const;

 private:
  struct Node {
    NodeId id;
    std::filesystem::path file;
    NodeStatus expected_status;
    std::size_t restart_order = 0;
    std::optional<pid_t> previous_pid;
    pid_t stopped_pid = 0;
    MonotonicTime in_service_time;
  };

  HostConfig host_;
  std::vector<Node> nodes_;
  std::unique_ptr<EtcdClient> store_;
  std::size_t store_count_ = 0;
  MonotonicTime store_complete_time_;
};

}  // namespace zomara
