#pragma once

#include <map>
#include <optional>

#include "config/host_config.hpp"
#include "control/messages.hpp"
#include "process/child_process.hpp"

namespace zomara {

/// The processes of one host's nodes. It is not thread-safe, and a process ends with the thread
/// that started it.
class NodeProcesses {
 public:
  /// `config` must outlive this object.
  explicit NodeProcesses(const HostConfig& config) : config_(config) {}

  void start_all();

  /// Sends SIGTERM, and SIGKILL to what still runs after `timeout`.
  void stop_all(Duration timeout);

  /// Restarts each node that ended by itself, with a delay that doubles while it keeps failing.
  void restart_failed_nodes();

  bool contains(NodeId node) const { return nodes_.contains(node); }
  void signal_node(NodeId node, int signal) const;

  /// Sends SIGKILL. The node stays down until `start_node`.
  void kill_node(NodeId node);

  /// Waits until a killed node has released its files and ports. Returns false for any other node.
  bool reap_killed_node(NodeId node);

  void start_node(NodeId node);

  HostUsage read_usage(bool includes_memory) const;

 private:
  struct Node {
    std::optional<ChildProcess> process;
    bool is_killed = false;
    MonotonicTime start_time;  ///< Of the running process, or of the next one.
    Duration restart_delay{};
  };

  const HostConfig& config_;
  std::map<NodeId, Node> nodes_;
  std::vector<std::string> unexpected_exits_;
};

}  // namespace zomara
