#pragma once

#include <functional>
#include <map>
#include <string>

#include "common/protocol/fragment.hpp"
#include "common/protocol/island_summaries.hpp"
#include "common/protocol/outbox.hpp"
#include "common/transport/secure_channel.hpp"

namespace zomara {

/// Sends and receives `wire::Message` on a node's control port. It never blocks. A message that
/// exceeds a datagram travels in fragments, and is lost with any of them.
class ControlChannel : private SecureChannel {
 public:
  using Handler = std::function<void(NodeId sender, const wire::Message& message)>;

  /// `start_time` is the sample clock now. Throws `InputError` if the port cannot be bound.
  /// `list_node_routes` describes `lane_by_feeder`.
  ControlChannel(const NodeConfig& config, GridTime start_time, const SocketOptions& options = {},
                 std::span<const std::uint8_t> lane_by_feeder = {});

  /// Sends and clears `outbox`. Consecutive entries that share a message serialize it once.
  void send_messages(Now now, Outbox& outbox);

  /// Receives one batch. Returns true if more may be waiting.
  bool receive_messages(Now now, const Handler& handle_message);

  /// Authenticates and parses an envelope that arrived by another path than the socket.
  void deliver_envelope(Now now, std::string_view envelope, const Handler& handle_message);

  /// Parses an authenticated payload. Returns false if it is malformed.
  static bool deliver_payload(const Handler& handle_message, NodeId sender,
                              std::string_view payload);

  using SecureChannel::get_counters;
  using SecureChannel::get_descriptor;
  using SecureChannel::get_next_release_time;
  using SecureChannel::get_received_stamp;
  using SecureChannel::receive_payloads;
  using SecureChannel::set_bypass;
  using SecureChannel::set_links;

 private:
  struct BroadcastHost {
    std::vector<NodeId> bus_nodes;
    std::vector<FeederId> feeders;  ///< Ascending.
    std::uint64_t last_message_number = 0;
    std::string summary;  ///< That message, without the feeders of other hosts.
    std::size_t sent_count = 0;
  };

  void set_hosts(const NodeConfig& config);
  /// Returns `message`, which is in `serialized_message_`, as it travels to `host`.
  const std::string& serialize_summary(const wire::Message& message, const BroadcastHost& host);
  void queue_broadcast(Now now, const OutgoingMessage& outgoing);
  /// A `payload` that fits a datagram is sent whole.
  void queue_fragments(Now now, NodeId destination, std::string_view payload,
                       bool is_deferrable = false, Duration link_delay = {});
  /// `payload` may also be a whole message.
  bool deliver_fragment(const Handler& handle_message, NodeId sender, std::string_view payload);

  std::size_t summary_copy_count_;
  ConfigSubscription host_updates_;
  std::vector<BroadcastHost> hosts_;  ///< By host index. Only a concentrator has any.
  NodeMap<std::uint32_t> host_by_relay_;
  std::uint64_t message_number_ = 0;  ///< Of `serialized_message_`.
  std::string serialized_message_;
  std::optional<SummaryTrimmer> trimmer_;  ///< For that message, once it has been broadcast.
  std::shared_ptr<const wire::Message> trimmed_message_;  ///< The last that `trimmer_` returned.
  std::string serialized_trimmed_message_;
  std::uint32_t next_fragmented_id_;  ///< It starts elsewhere after a restart.
  std::map<NodeId, FragmentAssembler> assemblers_;
};

}  // namespace zomara
