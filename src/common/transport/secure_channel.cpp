#include "common/transport/secure_channel.hpp"

#include <algorithm>
#include <array>

#include "common/protocol/outbox.hpp"
#include "common/protocol/report_frame.hpp"

namespace zomara {
namespace {

/// Returns a node with no link if `payload` is malformed or empty.
NodeId find_first_source(std::string_view payload) {
  const ReportFrame frame = decode_report_frame(payload).value_or(ReportFrame());
  if (!frame.reports.empty()) {
    return to_node(frame.reports.front().feeder);
  }
  return frame.messages.empty() ? NodeId{Role::bus} : frame.messages.front().sender;
}

}  // namespace

SecureChannel::SecureChannel(const NodeConfig& config, Channel channel, GridTime start_time,
                             const SocketOptions& options,
                             std::span<const std::uint8_t> lane_by_feeder)
    : self_(config.self.id),
      channel_(channel),
      config_updates_(config),
      lane_by_feeder_(lane_by_feeder.begin(), lane_by_feeder.end()),
      authenticator_(self_, config.keys, channel, start_time),
      conditions_(config),
      inbound_link_(to_index(generate_boot_id()), counters_.overflowed),
      outbound_link_(to_index(generate_boot_id()), counters_.overflowed),
      socket_(self_, get_channel_endpoint(config.self, channel),
              list_node_routes(config, channel, lane_by_feeder), options, counters_) {
  set_keys(config);
}

void SecureChannel::set_keys(const NodeConfig& config) {
  std::vector<PeerKeys> peers;
  for (const Peer& peer : config.peers) {
    if (uses_channel(self_.role, peer.id.role, channel_)) {
      peers.push_back({peer.id, peer.public_key, peer.alternate_public_key});
    }
  }
  authenticator_.replace_keys(config.keys, config.alternate_keys, peers);
}

void SecureChannel::apply_config_update() {
  if (const auto config = config_updates_.take_update()) {
    set_keys(*config);
    socket_.set_routes(list_node_routes(*config, channel_, lane_by_feeder_));
  }
}

void SecureChannel::queue_payload(Now now, NodeId destination, std::string_view payload,
                                  bool is_deferrable, Duration link_delay) {
  apply_config_update();
  std::array<char, max_datagram_size> buffer;
  const std::size_t size = payload.size() + envelope_overhead;
  if (payload.size() > max_message_size ||
      !authenticator_.seal_envelope(now.grid, destination, payload, {buffer.data(), size})) {
    counters_.send_failed.add_events();
    return;
  }
  if (get_isolation().is_outbound_blocked) {
    return;
  }
  const RoutedEnvelope envelope{destination, {buffer.data(), size}, is_deferrable};
  Impairment impairment = get_relay_impairment();
  impairment.delay += link_delay;
  if (impairment != Impairment{} &&
      (destination.role == Role::relay || destination.role == Role::meter)) {
    outbound_link_.add_datagram(now.monotonic, impairment, destination, envelope.bytes);
  } else if (impairment.delay > 0s && destination.role == Role::bus) {
    // Each relay applies the rest of the impairment to its own copy of a broadcast.
    outbound_link_.add_datagram(now.monotonic, {.delay = impairment.delay}, destination,
                                envelope.bytes);
  } else if (!bypass_ || !bypass_(envelope)) {
    socket_.queue_envelope(envelope);
  }
}

void SecureChannel::flush_payloads(Now now) {
  outbound_link_.release_datagrams(now.monotonic, [&](NodeId destination, std::string_view bytes) {
    socket_.queue_envelope({destination, bytes});
  });
  socket_.flush_envelopes();
}

bool SecureChannel::receive_payloads(Now now, const Handler& handle_payload) {
  apply_config_update();
  const Impairment impairment = get_relay_impairment();
  const bool is_impaired = impairment != Impairment{};
  const auto handle_datagram = [&](const RoutedEnvelope& envelope) {
    std::string_view datagram = envelope.bytes;
    if (channel_ == Channel::process_bus && self_.role == Role::bus) {
      while (!datagram.empty()) {
        deliver_datagram(now, consume_envelope(datagram), handle_payload);
      }
    } else if (!is_impaired || !impair_inbound(now, impairment, datagram)) {
      deliver_datagram(now, datagram, handle_payload);
    }
  };
  const bool has_more = socket_.receive_envelopes(std::cref(handle_datagram));
  inbound_link_.release_datagrams(now.monotonic, [&](NodeId, std::string_view datagram) {
    deliver_datagram(now, datagram, handle_payload);
  });
  return has_more;
}

bool SecureChannel::impair_inbound(Now now, Impairment impairment, std::string_view datagram) {
  const OpenedEnvelope envelope = peek_envelope(datagram);
  const bool is_frame = channel_ == Channel::report && envelope.sender.role == Role::bus;
  if (envelope.status != EnvelopeStatus::accepted ||
      (!is_frame && envelope.sender.role != Role::relay && envelope.sender.role != Role::meter)) {
    return false;
  }
  const auto substation =
      links_ != nullptr && impairment.link.is_active()
          ? links_->find_substation(is_frame ? find_first_source(envelope.payload)
                                             : envelope.sender)
          : std::nullopt;
  if (substation) {
    wire::Message message;
    const TrafficKind kind =
        channel_ == Channel::control && message.ParseFromString(std::string(envelope.payload))
            ? get_traffic_kind(message.body_case())
            : TrafficKind::report;
    const std::optional<Duration> link_delay = links_->transmit_datagram(
        now.grid, impairment.link, *substation, LinkDirection::up, kind, datagram.size());
    if (!link_delay) {
      return true;
    }
    impairment.delay += *link_delay;
  }
  inbound_link_.add_datagram(now.monotonic, impairment, self_, datagram);
  return true;
}

MonotonicTime SecureChannel::get_next_release_time() const {
  return std::min(inbound_link_.get_next_release_time(), outbound_link_.get_next_release_time());
}

Isolation SecureChannel::get_isolation() const {
  return is_wide_area(channel_) ? conditions_.get_isolation(self_) : Isolation{};
}

Impairment SecureChannel::get_relay_impairment() const {
  return self_.role == Role::concentrator ? conditions_.get_impairment() : Impairment{};
}

void SecureChannel::deliver_datagram(Now now, std::string_view datagram,
                                     const Handler& handle_payload) {
  apply_config_update();
  if (get_isolation().is_inbound_blocked) {
    return;
  }
  const OpenedEnvelope envelope = authenticator_.open_envelope(now.grid, datagram);
  received_stamp_ = envelope.stamp;
  if (envelope.status == EnvelopeStatus::accepted &&
      !handle_payload(envelope.sender, envelope.payload)) {
    counters_.malformed.add_events();
  } else {
    counters_.received[to_index(envelope.status)].add_events();
  }
}

}  // namespace zomara
