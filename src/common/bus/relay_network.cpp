#include "common/bus/relay_network.hpp"

#include "common/bus/layout.hpp"
#include "common/protocol/packing.hpp"

namespace zomara {

RelayNetwork::RelayNetwork(const NodeConfig& config, GridTime start_time)
    : layout_(map_bus_layout(config.runtime_directory)),
      concentrators_(zomara::get_concentrators(config.substation_feeders.front(),
                                               config.server_counts.concentrator_count)),
      broadcast_stamps_{start_time, start_time},
      self_(config.self.id),
      has_link_limit_(config.options.link_kbit_s > 0),
      reports_use_control_channel_(config.options.naive_shared_queue),
      reports_are_basic_(!config.options.backup_trip),
      conditions_(config),
      broadcast_link_(to_index(generate_boot_id()), broadcast_overflow_counter_),
      reports_(config, Channel::report, start_time, {.receive_batch_size = 1}),
      control_(config, start_time, {.receive_batch_size = 8}) {
  if (!BusNodes(config).get_nodes(config.self.host_index).empty()) {
    queues_ = map_relay_queues(config.runtime_directory, self_);
    queues_->set_uplink(to_uplink(config.substation_feeders.front()));
    reports_.set_bypass(std::bind_front(&RelayNetwork::push_envelope, this, Channel::report));
    control_.set_bypass(std::bind_front(&RelayNetwork::push_envelope, this, Channel::control));
  }
}

bool RelayNetwork::push_envelope(Channel channel, const RoutedEnvelope& envelope) {
  has_urgent_envelope_ |= channel == Channel::control && !envelope.is_deferrable;
  return queues_->get_outbound_queue(is_sending_sampled_ ? Channel::report : channel)
             .push_envelope(envelope) ||
         has_link_limit_;
}

void RelayNetwork::send_messages(Now now, Outbox& outbox) {
  Outbox sampled_messages;
  std::erase_if(outbox, [&](const OutgoingMessage& outgoing) {
    const bool is_framed = queues_ && queues_->has_frame_sender && is_sampled(*outgoing.message);
    if (is_framed) {
      sampled_messages.push_back(outgoing);
    }
    return is_framed;
  });
  control_.send_messages(now, outbox);
  is_sending_sampled_ = true;
  control_.send_messages(now, sampled_messages);
  is_sending_sampled_ = false;
  if (std::exchange(has_urgent_envelope_, false)) {
    layout_->notify_gateway();
  }
}

void RelayNetwork::send_report(Now now, NodeId destination, const Report& report) {
  copy_credit_ += conditions_.get_storm_factor();
  const auto copy_count = static_cast<std::size_t>(copy_credit_);
  copy_credit_ -= static_cast<double>(copy_count);

  EncodedReport full_bytes;
  BasicEncodedReport basic_bytes;
  const std::string_view encoded = reports_are_basic_
                                       ? view_bytes(basic_bytes = encode_basic_report(report))
                                       : view_bytes(full_bytes = encode_report(report));
  if (reports_use_control_channel_) {
    const auto message = std::make_shared<wire::Message>();
    message->set_report(encoded.data(), encoded.size());
    Outbox outbox(copy_count, {destination, message});
    return send_messages(now, outbox);
  }
  for (std::size_t copy = 0; copy < copy_count; ++copy) {
    reports_.queue_payload(now, destination, encoded);
  }
  reports_.flush_payloads(now);
  if (queues_ && !get_isolation().is_outbound_blocked) {
    queues_->set_progress({report.sample_time, now.grid});
  }
}

void RelayNetwork::set_batch_end(GridTime sample_time) {
  if (queues_) {
    queues_->batch_end_ns.store(to_nanoseconds(sample_time), std::memory_order_relaxed);
  }
}

void RelayNetwork::expedite_reports() { layout_->notify_gateway(); }

void RelayNetwork::receive_shared_messages(Now now, const ControlChannel::Handler& handle_message) {
  if (queues_) {
    receive_broadcasts(now, handle_message);
    receive_queued_messages(now, handle_message);
  }
}

void RelayNetwork::receive_queued_messages(Now now, const ControlChannel::Handler& handle_message) {
  for (std::size_t lane = 0; queues_ && lane < lane_count; ++lane) {
    if (EnvelopeQueue queue = queues_->get_inbound_queue(lane); !queue.is_empty()) {
      queue.take_envelopes([&](const RoutedEnvelope& envelope) {
        control_.deliver_envelope(now, envelope.bytes, handle_message);
      });
    }
  }
}

bool RelayNetwork::has_unread_broadcast(GridTime min_stamp) const {
  const auto is_unread = [&](std::size_t index) {
    return layout_->has_broadcast(concentrators_[index].index,
                                  std::max(broadcast_stamps_[index], min_stamp));
  };
  return queues_ && (is_unread(0) || is_unread(1)) && !get_isolation().is_inbound_blocked;
}

void RelayNetwork::receive_broadcasts(Now now, const ControlChannel::Handler& handle_message) {
  for (std::size_t index = 0; index < concentrators_.size(); ++index) {
    const NodeId sender = concentrators_[index];
    const GridTime after = std::max(broadcast_stamps_[index], now.grid - max_stamp_error);
    if (!layout_->has_broadcast(sender.index, after)) {
      continue;
    }
    BroadcastBuffer buffer;
    if (const auto broadcast = layout_->read_broadcast(sender.index, after, buffer)) {
      broadcast_stamps_[index] = broadcast->stamp;
      // Injected loss and jitter are independent for each relay. The sender has applied the delay.
      Impairment impairment = conditions_.get_impairment();
      impairment.delay = {};
      broadcast_link_.add_datagram(now.monotonic, impairment, sender, broadcast->payload);
    }
  }
  broadcast_link_.release_datagrams(now.monotonic, [&](NodeId sender, std::string_view payload) {
    if (!conditions_.get_isolation(self_).is_inbound_blocked) {
      ControlChannel::deliver_payload(handle_message, sender, payload);
    }
  });
}

std::uint32_t RelayNetwork::get_broadcast_mask() const {
  return get_broadcast_bit(concentrators_[0].index) | get_broadcast_bit(concentrators_[1].index);
}

CounterTotals RelayNetwork::get_drop_counts() const {
  CounterTotals totals;
  if (control_.get_counters().has_drops() || reports_.get_counters().has_drops()) {
    control_.get_counters().add_drops_to(totals);
    reports_.get_counters().add_drops_to(totals);
  }
  return totals;
}

}  // namespace zomara
