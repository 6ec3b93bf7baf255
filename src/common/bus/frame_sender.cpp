#include "common/bus/frame_sender.hpp"

#include <algorithm>

#include "common/bus/subscriber.hpp"

namespace zomara {

FrameSender::FrameSender(const NodeConfig& config)
    : config_updates_(config),
      link_kbit_s_(config.options.link_kbit_s),
      concentrator_count_(config.server_counts.concentrator_count),
      channel_(config, Channel::report, GridTime::max()) {
  set_sources(config);
}

void FrameSender::set_sources(const NodeConfig& config) {
  sources_.clear();
  for (const Peer& peer : config.peers) {
    if ((peer.id.role == Role::relay || peer.id.role == Role::meter) &&
        peer.host_index == config.self.host_index) {
      sources_.push_back({peer.id, map_relay_queues(config.runtime_directory, peer.id)});
      sources_.back().queues->has_frame_sender = true;
    }
  }
}

void FrameSender::group_sources() {
  bool has_changed = false;
  for (Source& source : sources_) {
    const std::uint32_t number = source.queues->uplink_number;
    has_changed |= std::exchange(source.uplink_number, number) != number;
  }
  if (has_changed) {
    std::ranges::sort(sources_, {}, [](const Source& source) {
      return std::pair(source.uplink_number, source.id);
    });
  }
}

void FrameSender::send_frames(Now now) {
  if (const auto config = config_updates_.take_update()) {
    set_sources(*config);
  }
  group_sources();
  for (auto first = sources_.begin(); first != sources_.end();) {
    const auto end = std::ranges::find_if(first, sources_.end(), [&](const Source& source) {
      return source.uplink_number != first->uplink_number;
    });
    send_uplink_frames(now, {first, end});
    first = end;
  }
  channel_.flush_payloads(now);
}

bool FrameSender::has_pending_reports(GridTime newest_sample_time) const {
  // A relay that is further behind skips to the newest sample.
  const GridTime oldest_time =
      newest_sample_time - BusSubscriber::max_backlog_count * sample_period;
  return std::ranges::any_of(sources_, [&](const Source& source) {
    // A source queues its report first, so this order misses none.
    const GridTime due_time = source.queues->get_due_time();
    return (due_time >= oldest_time && due_time <= newest_sample_time) ||
           !source.queues->get_outbound_queue(Channel::report).is_empty();
  });
}

void FrameSender::send_uplink_frames(Now now, std::span<const Source> sources) {
  if (std::ranges::all_of(sources, [](const Source& source) {
        return source.queues->get_outbound_queue(Channel::report).is_empty();
      })) {
    return;
  }
  progress_.clear();
  for (const Source& source : sources) {
    progress_.push_back(source.queues->get_progress());
  }
  UplinkSchedule& schedule = sources.front().queues->schedule;
  if (now.grid < schedule.get_frame_time(progress_)) {
    return;
  }
  for (const Source& source : sources) {
    source.queues->get_outbound_queue(Channel::report)
        .take_envelopes(
            [&](const RoutedEnvelope& envelope) { add_envelope(now.grid, source, envelope); });
  }
  if (link_kbit_s_ > 0) {
    assembler_.thin_reports();
  }
  assembler_.send_frames([&](NodeId concentrator, std::string_view payload) {
    channel_.queue_payload(now, concentrator, payload);
    schedule.add_datagram(now.grid, link_kbit_s_,
                          datagram_header_size + envelope_overhead + payload.size());
  });
}

/// The queue is in the host's own memory, so the envelope's tag is not needed.
void FrameSender::add_envelope(GridTime now, const Source& source, const RoutedEnvelope& envelope) {
  const OpenedEnvelope content = peek_envelope(envelope.bytes);
  if (content.status != EnvelopeStatus::accepted || content.stamp < now - max_stamp_error ||
      envelope.destination.role != Role::concentrator ||
      envelope.destination.index >= concentrator_count_) {
    return;
  }
  if (const std::optional<Report> report = decode_report(content.payload)) {
    if (to_node(report->feeder) == source.id) {
      assembler_.add_report(envelope.destination, *report);
    }
    return;
  }
  auto message = std::make_shared<wire::Message>();
  if (!message->ParseFromArray(content.payload.data(), static_cast<int>(content.payload.size()))) {
    return;
  }
  if (source.id.role == Role::meter && message->has_meter_reading()) {
    assembler_.add_meter_reading(UplinkId{source.uplink_number - 1}, concentrator_count_,
                                 {source.id, std::move(message)});
  } else if (source.id.role == Role::relay && message->has_relay_status()) {
    assembler_.add_message(envelope.destination, {source.id, std::move(message)});
  }
}

}  // namespace zomara
