#include "common/transport/control_channel.hpp"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

namespace zomara {
namespace {

enum class Delivery : std::uint8_t {
  immediate,
  deferrable,  ///< It may wait up to one sample period, and wakes no process on a relay's host.
  /// The same message for every relay of the sender's shard, which replaces the previous one. It
  /// travels once to each bus node.
  broadcast,
};

Delivery get_delivery(const wire::Message& message) {
  switch (message.body_case()) {
    case wire::Message::kIncidentSummary:
      return Delivery::broadcast;
    case wire::Message::kTableSlice:
    case wire::Message::kLogAppend:
    case wire::Message::kLogAcknowledgement:
      return Delivery::deferrable;
    case wire::Message::kRelayStatus:
      return message.relay_status().is_reopening() ? Delivery::immediate : Delivery::deferrable;
    default:
      return Delivery::immediate;
  }
}

}  // namespace

ControlChannel::ControlChannel(const NodeConfig& config, GridTime start_time,
                               const SocketOptions& options,
                               std::span<const std::uint8_t> lane_by_feeder)
    : SecureChannel(config, Channel::control, start_time, options, lane_by_feeder),
      summary_copy_count_(get_summary_copy_count(config.options)),
      host_updates_(config),
      next_fragmented_id_(static_cast<std::uint32_t>(to_nanoseconds(start_time))) {
  set_hosts(config);
}

void ControlChannel::set_hosts(const NodeConfig& config) {
  if (config.self.id.role != Role::concentrator) {
    return;
  }
  hosts_.clear();
  host_by_relay_ = {};
  for (const Peer& peer : config.peers) {
    hosts_.resize(std::max<std::size_t>(hosts_.size(), peer.host_index + 1));
    if (peer.id.role == Role::bus) {
      hosts_[peer.host_index].bus_nodes.push_back(peer.id);
    } else if (peer.id.role == Role::relay) {
      host_by_relay_.add_value(peer.id) = peer.host_index;
      hosts_[peer.host_index].feeders.push_back(FeederId{peer.id.index});
    }
  }
  for (BroadcastHost& host : hosts_) {
    std::ranges::sort(host.feeders);
  }
}

void ControlChannel::send_messages(Now now, Outbox& outbox) {
  if (const auto config = host_updates_.take_update()) {
    set_hosts(*config);
  }
  std::shared_ptr<const wire::Message> previous_message;
  std::optional<Role> previous_role;
  const LinkLimits limits = get_links() != nullptr ? get_relay_impairment().link : LinkLimits();
  const auto queue_message = [&](const OutgoingMessage& outgoing, Duration link_delay) {
    // Incomplete bundles for relays must not wait for the messages to servers that follow them.
    const Role role = outgoing.destination.role;
    if (std::exchange(previous_role, role) == Role::relay && role != Role::relay) {
      flush_payloads(now);
    }
    if (outgoing.message != previous_message) {
      outgoing.message->SerializeToString(&serialized_message_);
      previous_message = outgoing.message;
      ++message_number_;
      trimmer_.reset();
    }
    const Delivery delivery = get_delivery(*outgoing.message);
    // Each injected link has its own delay, so substations cannot share a broadcast then.
    if (delivery == Delivery::broadcast && !limits.is_active()) {
      queue_broadcast(now, outgoing);
    } else {
      queue_fragments(now, outgoing.destination, serialized_message_,
                      delivery == Delivery::deferrable, link_delay);
    }
  };
  if (limits.is_active()) {
    get_links()->transmit_messages(now.grid, limits, {Role::concentrator}, outbox,
                                   summary_copy_count_, queue_message);
  } else {
    for (auto first = outbox.cbegin(); first != outbox.cend();) {
      if (first->fragment.count == 1) {
        queue_message(*first++, {});
        continue;
      }
      const auto end = std::find_if(first, outbox.cend(), [&](const OutgoingMessage& next) {
        return next.fragment != first->fragment;
      });
      get_socket().queue_fragment(first->fragment, [&] {
        std::for_each(first, end, [&](const OutgoingMessage& copy) { queue_message(copy, {}); });
      });
      first = end;
    }
  }
  flush_payloads(now);
  outbox.clear();
}

const std::string& ControlChannel::serialize_summary(const wire::Message& message,
                                                     const BroadcastHost& host) {
  if (!trimmer_) {
    trimmer_.emplace(message.incident_summary());
  }
  const std::shared_ptr<const wire::Message> trimmed = trimmer_->trim_lists(host.feeders);
  if (trimmed && std::exchange(trimmed_message_, trimmed) != trimmed) {
    trimmed->SerializeToString(&serialized_trimmed_message_);
  }
  return trimmed ? serialized_trimmed_message_ : serialized_message_;
}

void ControlChannel::queue_broadcast(Now now, const OutgoingMessage& outgoing) {
  const NodeId destination = outgoing.destination;
  const std::uint32_t* host_index = host_by_relay_.find_value(destination);
  if (host_index == nullptr || hosts_[*host_index].bus_nodes.empty()) {
    return queue_fragments(now, destination, serialized_message_);
  }
  BroadcastHost& host = hosts_[*host_index];
  const bool is_first_relay =
      std::exchange(host.last_message_number, message_number_) != message_number_;
  if (is_first_relay) {
    host.summary = serialize_summary(*outgoing.message, host);
  }
  // A broadcast is one datagram, so each relay gets its own copy of a longer summary.
  if (host.summary.size() > max_message_size) {
    return queue_fragments(now, destination, host.summary);
  }
  for (std::size_t copy = 0;
       is_first_relay && copy < std::min(summary_copy_count_, host.bus_nodes.size()); ++copy) {
    queue_payload(now, host.bus_nodes[host.sent_count++ % host.bus_nodes.size()], host.summary);
  }
}

void ControlChannel::queue_fragments(Now now, NodeId destination, std::string_view payload,
                                     bool is_deferrable, Duration link_delay) {
  if (payload.size() <= max_message_size || payload.size() > max_split_message_size) {
    return queue_payload(now, destination, payload, is_deferrable, link_delay);
  }
  const std::size_t count = (payload.size() - 1) / max_message_part_size + 1;
  for (const std::string& fragment : split_bundle(payload, next_fragmented_id_++, count)) {
    queue_payload(now, destination, fragment, is_deferrable, link_delay);
  }
}

bool ControlChannel::receive_messages(Now now, const Handler& handle_message) {
  return receive_payloads(now, [&](NodeId sender, std::string_view payload) {
    return deliver_fragment(handle_message, sender, payload);
  });
}

void ControlChannel::deliver_envelope(Now now, std::string_view envelope,
                                      const Handler& handle_message) {
  deliver_datagram(now, envelope, [&](NodeId sender, std::string_view payload) {
    return deliver_fragment(handle_message, sender, payload);
  });
}

bool ControlChannel::deliver_fragment(const Handler& handle_message, NodeId sender,
                                      std::string_view payload) {
  if (!is_fragment(payload)) {
    return deliver_payload(handle_message, sender, payload);
  }
  const std::optional<std::string> message =
      assemblers_.try_emplace(sender, max_message_fragment_count, max_split_message_size)
          .first->second.add_fragment(payload);
  return message && (message->empty() || deliver_payload(handle_message, sender, *message));
}

bool ControlChannel::deliver_payload(const Handler& handle_message, NodeId sender,
                                     std::string_view payload) {
  // A full summary has dozens of parts, and would otherwise allocate each.
  alignas(std::max_align_t) std::array<char, 8192> block;
  google::protobuf::Arena arena(block.data(), block.size());
  wire::Message& message = *google::protobuf::Arena::CreateMessage<wire::Message>(&arena);
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return false;
  }
  handle_message(sender, message);
  return true;
}

}  // namespace zomara
