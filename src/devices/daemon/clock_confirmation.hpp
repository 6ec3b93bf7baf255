#pragma once

#include <filesystem>
#include <vector>

#include "common/config/node_config.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

/// Records whether a PMU has ever agreed with the sample clock, on this host or on one that shares
/// that clock. Hosts that started with the same wrong UTC agree with each other, but not with a
/// PMU. The record lasts as long as the sample clock does.
class ClockConfirmation {
 public:
  explicit ClockConfirmation(const NodeConfig& config);

  /// Call it once a time stamp of a local PMU has agreed with the sample clock.
  void record_confirmation();
  bool is_confirmed() const { return is_confirmed_; }

  /// Until the clock is confirmed, asks a few of the other hosts' gateways, in turn.
  void append_requests(Outbox& outbox);
  /// A receiver drops a message whose time is 2 s from its own, so `sender` shares the clock.
  void handle_message(NodeId sender, const wire::Message& message, Outbox& outbox);

 private:
  void append_status(NodeId destination, Outbox& outbox) const;

  std::filesystem::path path_;
  std::vector<NodeId> gateways_;
  std::size_t gateway_index_ = 0;  ///< Of the last one that was asked.
  bool is_confirmed_ = false;
};

}  // namespace zomara
