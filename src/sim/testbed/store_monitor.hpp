#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "common/config/node_config.hpp"

namespace zomara {

/// Polls the store from its own thread, so that the runner never waits for it.
class StoreMonitor {
 public:
  explicit StoreMonitor(const NodeConfig& config);

  /// True from when every member first voted.
  bool has_formed() const { return has_formed_; }

  std::optional<std::uint32_t> get_leader_index() const { return leader_index_; }

 private:
  std::atomic<bool> has_formed_ = false;
  std::atomic<std::optional<std::uint32_t>> leader_index_;
  std::jthread thread_;
};

}  // namespace zomara
