#include "common/bus/gateway.hpp"

#include <thread>

#include "common/bus/layout.hpp"
#include "common/protocol/island_summaries.hpp"
#include "common/transport/scheduling.hpp"
#include "common/transport/wait.hpp"

namespace zomara {
namespace {

/// The pause after sending urgent messages, in which the next bundles accumulate.
constexpr Duration batching_delay = 400us;

/// A gateway has no other routes, so it cannot be made to send anywhere else.
std::vector<NodeRoute> list_routes(const NodeConfig& config, Role role) {
  const bool is_bundled = role == Role::concentrator;
  std::vector<NodeRoute> routes;
  for (const Peer& peer : config.peers) {
    if (peer.id.role == role && (is_bundled || peer.host_index == config.self.host_index)) {
      routes.push_back({peer.id, get_channel_endpoint(peer, Channel::control), is_bundled});
    }
  }
  return routes;
}

}  // namespace

Gateway::Port::Port(const NodeConfig& config, Role destination_role)
    : role(destination_role),
      config_updates(config),
      socket(config.self.id,
             role == Role::relay ? config.self.get_endpoint(gateway_port_offset)
                                 : Endpoint{config.self.address, 0},
             {}, {}, counters) {
  set_peers(config);
}

void Gateway::Port::set_peers(const NodeConfig& config) {
  socket.set_routes(list_routes(config, role));
  queues.clear();
  for (const NodeRoute& route : list_routes(config, Role::relay)) {
    if (queues_by_relay.find_value(route.destination) == nullptr) {
      queues_by_relay.add_value(route.destination) =
          map_relay_queues(config.runtime_directory, route.destination);
    }
    queues.push_back(*queues_by_relay.find_value(route.destination));
  }
}

void Gateway::Port::apply_config_update() {
  if (const auto config = config_updates.take_update()) {
    set_peers(*config);
  }
}

Gateway::Gateway(const NodeConfig& config)
    : lane_(BusNodes(config).get_lane(config.self)),
      link_kbit_s_(config.options.link_kbit_s),
      clock_(config.runtime_directory),
      poll_schedule_(lane_, config.server_counts.concentrator_count),
      layout_(map_bus_layout(config.runtime_directory)),
      inbound_(config, Role::relay),
      notices_(config, Role::concentrator),
      frames_(config) {
  layout_->relay_count = inbound_.queues.size();
}

bool Gateway::forward_outbound(GridTime now) {
  notices_.apply_config_update();
  bool has_envelopes = false;
  for (const std::shared_ptr<RelayQueues>& queues : notices_.queues) {
    EnvelopeQueue queue = queues->get_outbound_queue(Channel::control);
    if (queue.is_empty()) {
      continue;
    }
    has_envelopes = true;
    const auto* first_queues =
        notices_.queues_by_relay.find_value({Role::relay, queues->uplink_number - 1});
    UplinkSchedule& schedule = (first_queues != nullptr ? *first_queues : queues)->schedule;
    queue.take_envelopes([&](const RoutedEnvelope& envelope) {
      // Log records are the deferrable messages of this queue.
      if (schedule.admit_datagram(now, link_kbit_s_, datagram_header_size + envelope.bytes.size(),
                                  envelope.is_deferrable)) {
        notices_.socket.queue_envelope(envelope);
      }
    });
  }
  notices_.socket.flush_envelopes();
  return has_envelopes;
}

bool Gateway::forward_inbound() {
  inbound_.apply_config_update();
  const bool has_more = inbound_.socket.receive_envelopes([this](const RoutedEnvelope& envelope) {
    const auto* queues = inbound_.queues_by_relay.find_value(envelope.destination);
    if (!envelope.is_deferrable || queues == nullptr ||
        !(*queues)->get_inbound_queue(lane_).push_envelope(envelope)) {
      inbound_.socket.queue_envelope(envelope);
    }
  });
  inbound_.socket.flush_envelopes();
  return has_more;
}

PollInputs Gateway::read_poll_inputs(MonotonicTime now, MonotonicTime message_time) const {
  const GridTime sample_time = to_grid_time(layout_->newest_sample_ns);
  return {.now = now,
          .sample_time = sample_time,
          .announcement_time = to_monotonic_time(layout_->announcement_ns),
          .notification_time = to_monotonic_time(layout_->notification_ns),
          .message_time = message_time,
          .other_poll_time = to_monotonic_time(layout_->poll_times_ns[(lane_ + 1) % lane_count]),
          .has_pending_reports = frames_.has_pending_reports(sample_time)};
}

void Gateway::serve_outbound(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::urgent);  // A round excludes a relay whose reports are late.
  MonotonicTime message_time;
  while (!stop.stop_requested()) {
    const std::uint32_t count = layout_->gateway_futex.get_count();
    const bool was_notified = layout_->is_gateway_notified.exchange(false);
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    layout_->poll_times_ns[lane_] = to_nanoseconds(start_time);
    const Now now = clock_.get_now();
    send_frames(now);
    message_time = forward_outbound(now.grid) ? start_time : message_time;
    if (was_notified) {
      layout_->notification_ns = to_nanoseconds(start_time);
      std::this_thread::sleep_for(batching_delay);
    }
    const PollInputs inputs = read_poll_inputs(std::chrono::steady_clock::now(), message_time);
    layout_->gateway_futex.wait_for_change(count, poll_schedule_.get_delay(inputs));
  }
}

void Gateway::serve_inbound(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::fleet);
  const WakeEvent stop_event;
  const std::stop_callback end_wait(stop, [&] { stop_event.set_event(); });
  while (!stop.stop_requested()) {
    if (forward_inbound()) {
      // In the real-time class, a flood would keep the core from relays.
      std::this_thread::yield();
    } else {
      wait_until_readable({inbound_.socket.get_descriptor(), stop_event.get_descriptor()},
                          std::chrono::steady_clock::now() + 1h);
    }
  }
}

void Gateway::add_counters(CounterTotals& totals) const {
  for (const Port* port : {&inbound_, &notices_}) {
    port->counters.add_to(totals);
  }
  frames_.get_counters().add_to(totals);
}

void Gateway::forward_broadcasts(Now now, ControlChannel& channel) const {
  channel.receive_payloads(now, [&](NodeId sender, std::string_view payload) {
    // A summary without a live round opens nothing, so it can wait for the next sample.
    std::uint32_t wake_rank = 0;
    const auto check_round = [&](NodeId, const wire::Message& message) {
      wake_rank = get_live_rank(message.incident_summary(), to_nanoseconds(now.grid));
    };
    return sender.role == Role::concentrator &&
           ControlChannel::deliver_payload(check_round, sender, payload) &&
           layout_->publish_broadcast(lane_, sender.index, channel.get_received_stamp(), payload,
                                      wake_rank);
  });
}

}  // namespace zomara
