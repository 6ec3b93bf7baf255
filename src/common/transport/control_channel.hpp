#pragma once

#include <functional>
#include <string>

#include "common/protocol/outbox.hpp"
#include "common/transport/secure_channel.hpp"

namespace zomara {

/// Sends and receives `wire::Message` on a node's control port. It never blocks.
class ControlChannel : private SecureChannel {
 public:
  using Handler = std::function<void(NodeId sender, const wire::Message& message)>;

  /// `start_time` is the sample clock now. Throws `InputError` if the port cannot be bound.
  ControlChannel(const NodeConfig& config, GridTime start_time, const SocketOptions& options = {})
      : SecureChannel(config, Channel::control, start_time, options) {}

  /// Sends and clears `outbox`. Consecutive entries that share a message serialize it once.
  void send_messages(Now now, Outbox& outbox);

  /// Receives one batch. Returns true if more may be waiting.
  bool receive_messages(Now now, const Handler& handle_message);

  using SecureChannel::get_counters;
  using SecureChannel::get_descriptor;
  using SecureChannel::get_next_release_time;

 private:
  std::string serialized_message_;
  wire::Message received_message_;
};

}  // namespace zomara
