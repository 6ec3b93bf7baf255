#pragma once

#include <thread>

#include "common/config/node_status.hpp"

namespace zomara {

/// Reads a node's file, and again after each SIGHUP on its own thread, so that no other thread
/// waits for the disk. It also writes the node's `NodeStatus`. A process has at most one.
class ConfigReloader {
 public:
  /// Throws `InputError` if the file is invalid, or is not for `role`.
  ConfigReloader(std::filesystem::path path, Role role);
  ~ConfigReloader();

  /// As first read. Later versions arrive through its `updates`.
  const NodeConfig& get_config() const { return config_; }

 private:
  void serve_requests(const std::stop_token& stop);

  std::filesystem::path path_;
  NodeStatus status_;
  NodeConfig config_;
  std::jthread thread_;
};

/// Sets `NodeStatus::is_ready`. Only the first call makes a system call, which does not block.
void announce_ready();

}  // namespace zomara
