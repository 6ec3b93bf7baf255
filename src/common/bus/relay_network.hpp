#pragma once

#include "common/bus/envelope_queue.hpp"
#include "common/protocol/report.hpp"
#include "common/protocol/routing.hpp"
#include "common/transport/control_channel.hpp"

namespace zomara {

struct BusLayout;

/// A relay's end of the wide-area network. With a gateway on its host it uses shared memory, so a
/// quiet sample makes no system call. Without one, or while a queue is full and the link has no
/// limit, it uses its sockets.
class RelayNetwork {
 public:
  /// `start_time` is the sample clock now. Throws `InputError` if the port cannot be bound.
  RelayNetwork(const NodeConfig& config, GridTime start_time);

  /// Sends and clears `outbox`.
  void send_messages(Now now, Outbox& outbox);

  /// Also sends the copies of an injected storm.
  void send_report(Now now, NodeId destination, const Report& report);

  /// Makes the gateway forward the host's reports at its shortest period, for two samples.
  void expedite_reports();

  /// Whether `receive_shared_messages` has a broadcast that is newer than `min_stamp`.
  bool has_unread_broadcast(GridTime min_stamp) const;

  /// Tells the gateways to expect no report before `sample_time`.
  void set_batch_end(GridTime sample_time);

  /// Receives the deferrable messages, and the newest broadcast of each concentrator.
  void receive_shared_messages(Now now, const ControlChannel::Handler& handle_message);

  /// Receives only the deferrable messages.
  void receive_queued_messages(Now now, const ControlChannel::Handler& handle_message);

  /// Receives one batch from the socket. Returns true if more may be waiting.
  bool receive_datagrams(Now now, const ControlChannel::Handler& handle_message) {
    return control_.receive_messages(now, handle_message);
  }

  int get_descriptor() const { return control_.get_descriptor(); }

  /// The futex mask with which a broadcast for this relay wakes it.
  std::uint32_t get_broadcast_mask() const;

  /// When a broadcast with injected jitter is next due.
  MonotonicTime get_next_release_time() const { return broadcast_link_.get_next_release_time(); }

  const ConcentratorPair& get_concentrators() const { return concentrators_; }

  /// An injected isolation, which cuts the relay off the station bus too.
  Isolation get_isolation() const { return conditions_.get_isolation(self_); }

  /// Empty if nothing was dropped.
  CounterTotals get_drop_counts() const;

 private:
  bool push_envelope(Channel channel, const RoutedEnvelope& envelope);
  void receive_broadcasts(Now now, const ControlChannel::Handler& handle_message);

  std::shared_ptr<BusLayout> layout_;
  std::shared_ptr<RelayQueues> queues_;  ///< Null on a host without a gateway.
  ConcentratorPair concentrators_;
  std::array<GridTime, 2> broadcast_stamps_;  ///< The newest read, in the order of the pair.
  NodeId self_;
  bool has_urgent_envelope_ = false;
  bool is_sending_sampled_ = false;  ///< The control channel's envelopes join the reports.
  bool has_link_limit_;
  bool reports_use_control_channel_;
  bool reports_are_basic_;  ///< No node reads the masks, so a rolling update loses no report.
  double copy_credit_ = 0;  ///< The fraction of a report left over from a storm factor.
  LinkConditions conditions_;
  EventCounter broadcast_overflow_counter_;
  ImpairedLink broadcast_link_;
  SecureChannel reports_;
  ControlChannel control_;
};

}  // namespace zomara
