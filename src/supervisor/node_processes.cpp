#include "supervisor/node_processes.hpp"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "core/error.hpp"

namespace zomara {
namespace {

constexpr Duration min_restart_delay = 100ms;
constexpr Duration max_restart_delay = 5s;
constexpr Duration healthy_uptime = 10s;
constexpr std::size_t max_reported_exit_count = 20;

}  // namespace

void NodeProcesses::start_all() {
  unexpected_exits_.clear();
  // The store takes longest to become ready.
  for (const Role role :
       {Role::store, Role::plant, Role::bus, Role::coordinator, Role::concentrator, Role::relay}) {
    for (const NodeId node : config_.nodes) {
      if (node.role == role) {
        start_node(node);
      }
    }
  }
}

void NodeProcesses::stop_all(Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  std::erase_if(nodes_, [](const auto& entry) { return !entry.second.process; });
  for (const auto& [id, node] : nodes_) {
    node.process->request_stop();
  }
  for (const auto& [id, node] : nodes_) {
    node.process->wait_for_exit(deadline);
    node.process->signal_group(SIGKILL);
  }
  nodes_.clear();
}

void NodeProcesses::restart_failed_nodes() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  for (auto& [id, node] : nodes_) {
    if (node.is_killed) {
      continue;
    }
    if (!node.process && now >= node.start_time) {
      try {
        start_node(id);
      } catch (const InputError& error) {
        // One node that cannot start must not stop the others.
        spdlog::error("{}", error.what());
        node.start_time = now + max_restart_delay;
      }
    } else if (const auto status = node.process ? node.process->poll_exit_status() : std::nullopt) {
      node.process.reset();
      node.restart_delay = now - node.start_time > healthy_uptime ? 0s : 2 * node.restart_delay;
      node.restart_delay = std::clamp(node.restart_delay, min_restart_delay, max_restart_delay);
      node.start_time = now + node.restart_delay;
      const std::string message = fmt::format("{} exited with status {}", to_string(id), *status);
      spdlog::warn("{}; restarting it in {} s", message, to_seconds(node.restart_delay));
      if (unexpected_exits_.size() < max_reported_exit_count) {
        unexpected_exits_.push_back(message);
      }
    }
  }
}

void NodeProcesses::signal_node(NodeId node, int signal) const {
  if (const auto& process = nodes_.at(node).process) {
    process->signal_group(signal);
  }
}

void NodeProcesses::kill_node(NodeId node) {
  signal_node(node, SIGKILL);
  nodes_.at(node).is_killed = true;
}

bool NodeProcesses::reap_killed_node(NodeId node) {
  Node& entry = nodes_.at(node);
  if (entry.is_killed) {
    entry.process.reset();
  }
  return entry.is_killed;
}

void NodeProcesses::start_node(NodeId node) {
  Node& entry = nodes_[node];
  entry.is_killed = false;
  entry.start_time = std::chrono::steady_clock::now();
  std::error_code ignored_error;  // A relay protects its feeder even without a disk.
  std::filesystem::create_directories(config_.get_data_directory(node), ignored_error);
  entry.process.emplace(
      std::vector<std::string>{get_sibling_program(fmt::format("zomara-{}", to_string(node.role))),
                               config_.get_node_file(node)});
}

HostUsage NodeProcesses::read_usage(bool includes_memory) const {
  HostUsage usage{.sent_byte_count = read_sent_byte_count(), .unexpected_exits = unexpected_exits_};
  for (const auto& [id, node] : nodes_) {
    if (node.process) {
      usage.roles[id.role] += read_resource_usage(node.process->get_pid(), includes_memory);
    }
  }
  return usage;
}

}  // namespace zomara
