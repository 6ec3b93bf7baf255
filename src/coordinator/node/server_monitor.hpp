#pragma once

#include <functional>
#include <map>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

inline constexpr const char* webhook_alarm_id = "webhook_failing";

/// Finds the redundant processes that have failed. Their failure changes nothing else that an
/// operator sees, until the next one does.
class ServerMonitor {
 public:
  static constexpr Duration silence_timeout = 3s;
  /// A process counts as failed for this long after a restart, which is longer than any restart
  /// delay, so a crash loop is one continuous failure. A new process has this long to answer.
  static constexpr Duration settling_time = 10s;

  /// Sets the nodes that must answer. What is known about those that remain is kept.
  void set_nodes(GridTime now, const std::vector<NodeId>& nodes) {
    std::map<NodeId, Server> servers;
    for (const NodeId node : nodes) {
      servers[node] = servers_.contains(node) ? servers_[node] : Server{now + settling_time};
    }
    servers_ = std::move(servers);
  }

  /// `boot_id` is not 0, and changes when the node restarts.
  void add_heartbeat(GridTime now, NodeId node, BootId boot_id) {
    if (const auto entry = servers_.find(node); entry != servers_.end()) {
      Server& server = entry->second;
      const bool has_restarted = server.boot_id != BootId{} && server.boot_id != boot_id;
      server = {now + silence_timeout, has_restarted ? now + settling_time : server.settled_time,
                boot_id, server.unsupervised_until};
    }
  }

  /// `was_failed` decides for a node that has not been heard yet and still has time to answer.
  std::vector<NodeId> list_failed_nodes(GridTime now, Role role,
                                        const std::function<bool(NodeId)>& was_failed = {}) const {
    std::vector<NodeId> nodes;
    for (const auto& [node, server] : servers_) {
      if (node.role == role && (now > server.deadline || now < server.settled_time ||
                                (server.boot_id == BootId{} && was_failed && was_failed(node)))) {
        nodes.push_back(node);
      }
    }
    return nodes;
  }

  void mark_unsupervised(GridTime now, NodeId node) {
    if (const auto entry = servers_.find(node); entry != servers_.end()) {
      entry->second.unsupervised_until = now + silence_timeout;
    }
  }

  std::vector<NodeId> list_unsupervised_nodes(GridTime now) const {
    std::vector<NodeId> nodes;
    for (const auto& [node, server] : servers_) {
      if (now < server.unsupervised_until) {
        nodes.push_back(node);
      }
    }
    return nodes;
  }

  std::string webhook_alarm;   ///< The message of `webhook_alarm_id`, or empty while it is clear.
  bool is_store_full = false;  ///< etcd's NOSPACE alarm is active.
  // A sample clock that no other host shares may be far ahead, and would date tables in the future.
  bool may_lead = true;
  bool may_plan_tables = true;

 private:
  struct Server {
    GridTime deadline;
    GridTime settled_time;
    BootId boot_id{};
    GridTime unsupervised_until;
  };

  std::map<NodeId, Server> servers_;
};

}  // namespace zomara
