#pragma once

#include <sys/types.h>

#include "common/config/node_config.hpp"

namespace zomara {

/// What a running node tells `zomara apply`, through a file in the host's runtime directory.
struct NodeStatus {
  pid_t pid = 0;
  std::string settings_hash;  ///< `hash_startup_settings` when the process started.
  std::string file_hash;      ///< `hash_node_file` when the process last read it.
  bool is_ready = false;      ///< The node has been in service since it started.
};

/// Covers all that the node reads only when it starts, in its own file and in those that it names.
std::string hash_startup_settings(const NodeConfig& config);

std::string hash_node_file(const std::filesystem::path& path);

void save_node_status(const NodeStatus& status, const std::filesystem::path& runtime_directory,
                      NodeId node);

/// Returns nothing unless the process `pid` has written a status.
std::optional<NodeStatus> load_node_status(const std::filesystem::path& runtime_directory,
                                           NodeId node, pid_t pid);

}  // namespace zomara
