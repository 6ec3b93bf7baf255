#pragma once

#include <stop_token>
#include <thread>

#include "common/config/config_updates.hpp"
#include "common/transport/routed_socket.hpp"

namespace zomara {

/// Forwards one wide-area channel between a host's relays and the concentrators, with many
/// envelopes in each datagram that leaves or enters the host. It uses no key and keeps no state, so
/// a failure of it is a network failure (journal/gateway.md).
class Gateway {
 public:
  /// `config` is that of the host's bus node or plant. Throws `InputError` if the port cannot be
  /// bound.
  Gateway(const NodeConfig& config, Channel channel);

  /// Forwards the datagrams that are waiting. Returns true if more may be.
  bool forward_datagrams();

  void forward_until_stopped(const std::stop_token& stop);

  const ChannelCounters& get_counters() const { return counters_; }

 private:
  Channel channel_;
  ConfigSubscription config_updates_;
  ChannelCounters counters_;
  RoutedSocket socket_;
};

/// Runs a host's gateway for each wide-area channel, each on its own thread.
class HostGateways {
 public:
  explicit HostGateways(const NodeConfig& config);

  void add_drops_to(CounterTotals& totals) const;

 private:
  Gateway control_gateway_;
  Gateway report_gateway_;
  std::jthread control_thread_;
  std::jthread report_thread_;
};

}  // namespace zomara
