#pragma once

#include <functional>
#include <string_view>

#include "common/config/config_updates.hpp"
#include "common/protocol/envelope.hpp"
#include "common/transport/counters.hpp"
#include "common/transport/impaired_link.hpp"
#include "common/transport/link_conditions.hpp"
#include "common/transport/routed_socket.hpp"
#include "common/transport/substation_links.hpp"

namespace zomara {

/// One node's socket for one channel. It authenticates every datagram, and applies the host's link
/// conditions to the wide-area channels. It never blocks. Not thread-safe, except for its counters.
class SecureChannel {
 public:
  /// Returns false if `payload` is malformed. It may queue payloads on the channel.
  using Handler = std::function<bool(NodeId sender, std::string_view payload)>;

  /// `start_time` is the sample clock now. Throws `InputError` if the port cannot be bound.
  /// `list_node_routes` describes `lane_by_feeder`.
  SecureChannel(const NodeConfig& config, Channel channel, GridTime start_time,
                const SocketOptions& options = {},
                std::span<const std::uint8_t> lane_by_feeder = {});

  /// Offers each outgoing envelope to `bypass` first. The socket sends it if that returns false.
  void set_bypass(std::function<bool(const RoutedEnvelope&)> bypass) {
    bypass_ = std::move(bypass);
  }

  /// For a concentrator: the links that injected limits apply to. They must outlive the channel.
  void set_links(SubstationLinks* links) { links_ = links; }

  /// For a node that opens the channel with `GridTime::max()` because it has no clock yet.
  void set_start_time(GridTime start_time) { authenticator_.set_start_time(start_time); }

  /// `payload` has at most `max_message_size` bytes. It leaves no later than the next
  /// `flush_payloads`.
  void queue_payload(Now now, NodeId destination, std::string_view payload,
                     bool is_deferrable = false, Duration link_delay = {});
  void flush_payloads(Now now);

  /// Receives one batch. Returns true if more may be waiting.
  bool receive_payloads(Now now, const Handler& handle_payload);

  /// Authenticates one envelope, which may have arrived by another path than the socket.
  void deliver_datagram(Now now, std::string_view datagram, const Handler& handle_payload);

  /// Inside a `Handler`: the sender's sample clock when it sealed the payload.
  GridTime get_received_stamp() const { return received_stamp_; }

  /// Readable when a datagram is waiting.
  int get_descriptor() const { return socket_.get_descriptor(); }

  /// When a datagram with an injected delay is next due: receive and flush then. Only a
  /// concentrator holds such datagrams, for both directions, so relays need no timer.
  MonotonicTime get_next_release_time() const;

  const ChannelCounters& get_counters() const { return counters_; }

 protected:
  Impairment get_relay_impairment() const;
  SubstationLinks* get_links() const { return links_; }
  RoutedSocket& get_socket() { return socket_; }

 private:
  void set_keys(const NodeConfig& config);
  void apply_config_update();
  Isolation get_isolation() const;
  /// Returns false if `datagram` is from a node that has no wide-area link.
  bool impair_inbound(Now now, Impairment impairment, std::string_view datagram);

  NodeId self_;
  Channel channel_;
  ConfigSubscription config_updates_;
  std::vector<std::uint8_t> lane_by_feeder_;
  std::function<bool(const RoutedEnvelope&)> bypass_;
  SubstationLinks* links_ = nullptr;
  GridTime received_stamp_;
  ChannelCounters counters_;
  Authenticator authenticator_;
  LinkConditions conditions_;
  ImpairedLink inbound_link_;
  ImpairedLink outbound_link_;
  RoutedSocket socket_;
};

}  // namespace zomara
