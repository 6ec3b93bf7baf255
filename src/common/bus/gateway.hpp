#pragma once

#include <stop_token>

#include "common/bus/clock.hpp"
#include "common/bus/frame_sender.hpp"
#include "common/bus/poll_schedule.hpp"
#include "common/transport/control_channel.hpp"

namespace zomara {

struct BusLayout;

/// Forwards wide-area traffic between a host's relays and the concentrators: reports in frames, and
/// all else as sealed envelopes, with many in each datagram. It keeps no state. The gateways of
/// both lanes take from the same queues, so either carries all outbound traffic by itself
/// (journal/gateway.md).
///
/// Broadcasts, inbound bundles and outbound traffic may each have their own thread.
class Gateway {
 public:
  /// `config` is that of a bus node. Throws `InputError` if the port cannot be bound.
  explicit Gateway(const NodeConfig& config);

  /// Sends what the relays have queued on the control channel. Returns true if there was any.
  bool forward_outbound(GridTime now);

  void send_frames(Now now) { frames_.send_frames(now); }

  /// Passes one batch of bundles to the relays. Returns true if more may be waiting.
  bool forward_inbound();

  /// Receives one batch on the bus node's own `channel`, and passes the concentrators' broadcasts
  /// to the relays. They trust their bus node with these, as they do with their samples.
  void forward_broadcasts(Now now, ControlChannel& channel) const;

  // Each of these runs until `stop` is requested.
  void serve_outbound(const std::stop_token& stop);
  void serve_inbound(const std::stop_token& stop);

  void add_counters(CounterTotals& totals) const;

 private:
  /// One thread's socket, and its own mapping of the relays' queues.
  struct Port {
    /// `destination_role` is relay or concentrator.
    Port(const NodeConfig& config, Role destination_role);
    void set_peers(const NodeConfig& config);
    void apply_config_update();

    Role role;
    ConfigSubscription config_updates;
    std::vector<std::shared_ptr<RelayQueues>> queues;
    NodeMap<std::shared_ptr<RelayQueues>> queues_by_relay;
    ChannelCounters counters;
    RoutedSocket socket;
  };

  PollInputs read_poll_inputs(MonotonicTime now, MonotonicTime message_time) const;

  std::size_t lane_;
  double link_kbit_s_;
  HostClock clock_;
  PollSchedule poll_schedule_;
  std::shared_ptr<BusLayout> layout_;
  Port inbound_;
  Port notices_;
  FrameSender frames_;
};

}  // namespace zomara
