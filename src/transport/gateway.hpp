#pragma once

#include <stop_token>

#include "transport/routed_socket.hpp"

namespace zomara {

/// Forwards one wide-area channel between a host's relays and the concentrators, with many
/// envelopes in each datagram that leaves or enters the host. It uses no key and keeps no state, so
/// a failure of it is a network failure (journal/gateway.md).
class Gateway {
 public:
  /// `config` is that of the host's bus node. Throws `InputError` if the port cannot be bound.
  Gateway(const NodeConfig& config, Channel channel);

  /// Forwards the datagrams that are waiting. Returns true if more may be.
  bool forward_datagrams();

  void forward_until_stopped(const std::stop_token& stop);

  const ChannelCounters& get_counters() const { return counters_; }

 private:
  Channel channel_;
  ChannelCounters counters_;
  RoutedSocket socket_;
};

}  // namespace zomara
