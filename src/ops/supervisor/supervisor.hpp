#pragma once

#include <functional>

#include "ops/supervisor/host_directories.hpp"
#include "ops/supervisor/node_processes.hpp"

namespace zomara {

/// Owns a host's directories and node processes, and this process's signal handlers.
class HostSupervisor {
 public:
  /// Adopts the nodes that a killed supervisor left, and starts none. `config` must outlive this
  /// object.
  explicit HostSupervisor(const HostConfig& config);

  NodeProcesses& get_processes() { return processes_; }

  /// Restarts nodes that exit, and follows the list of nodes in host.toml, until SIGTERM or SIGINT.
  void supervise_until_signal();

  void stop_nodes();

 private:
  void reload_node_list();

  const HostConfig& config_;
  HostDirectories directories_;
  NodeProcesses processes_;
  std::filesystem::file_time_type host_file_time_;
};

/// Starts a host's nodes, calls `announce_start`, and keeps them running until SIGTERM or SIGINT.
void supervise_host(const HostConfig& config, const std::function<void()>& announce_start);

}  // namespace zomara
