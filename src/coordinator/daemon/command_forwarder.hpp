#pragma once

#include <future>
#include <list>
#include <optional>

#include "common/config/node_config.hpp"
#include "common/http/server.hpp"

namespace zomara {

/// Passes an operator's command from a follower to the leader, which the operator may be unable to
/// reach.
class CommandForwarder {
 public:
  /// `config` must outlive the forwarder.
  explicit CommandForwarder(const NodeConfig& config) : config_(config) {}

  /// Call it at each timer, with no `leader_index` unless this node is synchronized with the store.
  void set_leader(MonotonicTime now, std::optional<std::uint32_t> leader_index);

  /// Returns false, and does not call `respond`, if the request cannot be forwarded now.
  bool forward_request(MonotonicTime now, HttpRequest request, const HttpResponder& respond);

 private:
  const NodeConfig& config_;
  std::optional<std::uint32_t> leader_index_;
  MonotonicTime leader_since_;
  MonotonicTime update_time_;
  std::list<std::future<void>> calls_;  ///< Destruction waits for them.
};

}  // namespace zomara
