#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "common/config/host_config.hpp"
#include "common/process/child_process.hpp"
#include "common/process/host_usage.hpp"

namespace zomara {

/// The processes of one host's nodes. Each node has its own lock, so starting one never delays a
/// signal to another. The processes outlive a supervisor that is killed, except on a temporary
/// host, where each ends with the thread that started it.
class NodeProcesses {
 public:
  /// `config` must outlive this object.
  explicit NodeProcesses(const HostConfig& config);

  /// Takes over the processes that a killed supervisor left, and kills those that are not nodes of
  /// `config`. The caller holds the host's directory.
  void adopt_running_nodes();

  /// Starts each node that has no process.
  void start_all();

  /// Sends SIGTERM, and SIGKILL to what still runs after `timeout`.
  void stop_all(Duration timeout);

  /// Restarts each node that ended by itself, with a delay that doubles while it keeps failing.
  void restart_failed_nodes();

  /// Starts the nodes that are new in `ids`, and stops those that it lacks, as `stop_all` does.
  void replace_nodes(const std::vector<NodeId>& ids, Duration timeout);

  bool contains(NodeId id) const { return get_nodes()->contains(id); }

  /// A node that is down stops as soon as it starts.
  void set_paused(NodeId id, bool is_paused);

  /// Sends SIGKILL and ends a pause. The node stays down until `restart_killed_node`.
  void kill_node(NodeId id);
  std::uint64_t get_kill_count(NodeId id);

  /// Waits until a killed node has released its files and ports. Returns false for any other node.
  bool reap_killed_node(NodeId id);

  /// Does nothing if the node was killed again since `get_kill_count` returned `kill_count`.
  void restart_killed_node(NodeId id, std::uint64_t kill_count);

  /// Logs `message` and adds it to `HostUsage::failures`.
  void report_failure(const std::string& message);

  HostUsage read_usage(bool includes_memory);

 private:
  enum class State : std::uint8_t { stopped, supervised, killed };

  struct Node {
    std::mutex mutex;
    std::optional<ChildProcess> process;
    State state = State::stopped;
    bool is_paused = false;
    std::uint64_t kill_count = 0;
    MonotonicTime start_time;  ///< Of the running process, or of the next one.
    Duration restart_delay{};

    void send_signal(int signal) const;
  };

  using Nodes = std::map<NodeId, std::shared_ptr<Node>>;

  std::shared_ptr<const Nodes> get_nodes() const;
  static void stop_nodes(const Nodes& nodes, Duration timeout);

  // The caller of these two holds `node.mutex`.
  void start_process(NodeId id, Node& node);
  void schedule_restart(NodeId id, Node& node, int exit_status);

  const HostConfig& config_;
  mutable std::mutex nodes_mutex_;
  std::shared_ptr<const Nodes> nodes_;
  std::mutex failures_mutex_;
  std::vector<std::string> failures_;
};

}  // namespace zomara
