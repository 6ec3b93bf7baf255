#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "common/config/node_config.hpp"

namespace zomara {

/// Passes a node's reloaded file from the thread that read it to the threads that use it.
class ConfigUpdates {
 public:
  void publish_config(NodeConfig config) {
    auto pointer = std::make_shared<const NodeConfig>(std::move(config));
    const std::lock_guard lock(mutex_);
    config_.swap(pointer);
    ++generation_;
  }

 private:
  friend class ConfigSubscription;

  std::atomic<std::uint64_t> generation_ = 0;
  std::mutex mutex_;
  std::shared_ptr<const NodeConfig> config_;
};

/// One reader of `NodeConfig::updates`. Only keys, peers and accounts may be used from an update;
/// any other change restarts the node. Not thread-safe.
class ConfigSubscription {
 public:
  explicit ConfigSubscription(const NodeConfig& config) : updates_(config.updates) {}

  /// Returns the newest configuration once, and otherwise null. It never blocks.
  std::shared_ptr<const NodeConfig> take_update() {
    if (!updates_ || updates_->generation_.load(std::memory_order_relaxed) == generation_) {
      return nullptr;
    }
    const std::unique_lock lock(updates_->mutex_, std::try_to_lock);
    if (!lock) {
      return nullptr;
    }
    generation_ = updates_->generation_;
    return updates_->config_;
  }

 private:
  std::shared_ptr<ConfigUpdates> updates_;
  std::uint64_t generation_ = 0;
};

/// A `ConfigSubscription` for a reader that derives no state from the configuration.
class CurrentConfig {
 public:
  /// `config` must outlive this object.
  explicit CurrentConfig(const NodeConfig& config) : initial_(&config), subscription_(config) {}

  /// The result is valid until the next call.
  const NodeConfig& get_config() {
    if (auto update = subscription_.take_update()) {
      newest_ = std::move(update);
    }
    return newest_ ? *newest_ : *initial_;
  }

 private:
  const NodeConfig* initial_;
  ConfigSubscription subscription_;
  std::shared_ptr<const NodeConfig> newest_;
};

}  // namespace zomara
