#include "sim/study/virtual_gateways.hpp"

#include "common/core/meter_link.hpp"
#include "common/protocol/meter_reading.hpp"
#include "common/runtime/heartbeat.hpp"
#include "common/transport/routes.hpp"

namespace zomara {

VirtualGateways::VirtualGateways(Environment& environment, Receiver receive_frame)
    : environment_(environment), receive_frame_(std::move(receive_frame)) {
  const Grid& grid = *environment.scenario.grid;
  for (const Substation& substation : grid.substations) {
    Uplink& uplink = uplinks_.emplace_back();
    uplink.sources.resize(substation.feeders.size());
    if (!substation.feeders.empty()) {
      uplink.id = to_uplink(substation.feeders.front());
      uplink.first_source = to_node(substation.feeders.front());
    }
  }
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    const auto unit = to_id<UnitId>(index);
    const std::vector<FeederId> relays = list_link_relays(grid, unit);
    Uplink& uplink = relays.empty() ? uplinks_.emplace_back()
                                    : uplinks_[to_index(grid[relays.front()].substation)];
    if (relays.empty()) {
      uplink.id = to_uplink(unit);
      uplink.first_source = to_node(unit);
    }
    meters_.push_back({&uplink, uplink.sources.size()});
    uplink.sources.emplace_back();
  }
}

void VirtualGateways::add_report(NodeId concentrator, const Report& report) {
  const Feeder& feeder = (*environment_.scenario.grid)[report.feeder];
  Uplink& uplink = uplinks_[to_index(feeder.substation)];
  // The assembler would drop the repeats of a storm.
  uplink.assembler.add_report(concentrator, report);
  record_progress(uplink, feeder.breaker_index, report.sample_time);
}

void VirtualGateways::add_meter_reading(UnitId unit, std::shared_ptr<const wire::Message> message) {
  const auto [uplink, index] = meters_[to_index(unit)];
  record_progress(*uplink, index, get_sample_time(message->meter_reading()));
  uplink->assembler.add_meter_reading(uplink->id,
                                      environment_.scenario.server_counts.concentrator_count,
                                      {to_node(unit), std::move(message)});
}

void VirtualGateways::filter_messages(FeederId relay, Outbox& outbox) {
  Uplink& uplink = uplinks_[to_index((*environment_.scenario.grid)[relay].substation)];
  const double kbit_s = environment_.scenario.options.link_kbit_s;
  std::erase_if(outbox, [&](const OutgoingMessage& outgoing) {
    if (is_sampled(*outgoing.message)) {
      uplink.assembler.add_message(outgoing.destination, {to_node(relay), outgoing.message});
      schedule_check(uplink, get_time());
      return true;
    }
    return !uplink.schedule.admit_datagram(
        get_time(), kbit_s,
        datagram_header_size + envelope_overhead + outgoing.message->ByteSizeLong(),
        outgoing.message->has_log_append());
  });
}

void VirtualGateways::record_progress(Uplink& uplink, std::size_t source_index,
                                      GridTime sample_time) {
  uplink.sources[source_index] = {sample_time, get_time()};
  schedule_check(uplink, get_time());
}

void VirtualGateways::schedule_check(Uplink& uplink, GridTime time) {
  if (time >= uplink.check_time) {
    return;
  }
  uplink.check_time = time;
  environment_.scheduler.schedule_at(time, [this, &uplink] {
    if (uplink.check_time <= get_time()) {
      uplink.check_time = GridTime::max();
      send_frames(uplink);
    }
  });
}

void VirtualGateways::send_frames(Uplink& uplink) {
  if (const GridTime time = uplink.schedule.get_frame_time(uplink.sources); time > get_time()) {
    return schedule_check(uplink, time);
  }
  if (environment_.scenario.options.link_kbit_s > 0) {
    uplink.assembler.thin_reports();
  }
  uplink.assembler.send_frames([&](NodeId concentrator, std::string_view payload) {
    uplink.schedule.add_datagram(get_time(), environment_.scenario.options.link_kbit_s,
                                 datagram_header_size + envelope_overhead + payload.size());
    environment_.network.send_envelope(uplink.first_source, concentrator, 0, TrafficKind::report,
                                       payload.size(), [&](Duration delay) {
                                         receive_frame_(concentrator, delay,
                                                        decode_report_frame(payload).value());
                                       });
  });
  send_heartbeats(uplink);
}

/// They only load the link: a study has no alarm for a bus node.
void VirtualGateways::send_heartbeats(Uplink& uplink) {
  if (get_time() < uplink.heartbeat_time) {
    return;
  }
  uplink.heartbeat_time = get_time() + heartbeat_period / int{lane_count};
  wire::Message message;
  message.set_heartbeat_boot_id(1);
  for (const NodeId coordinator :
       list_node_ids(Role::coordinator, environment_.scenario.server_counts.coordinator_count)) {
    environment_.network.send_envelope(uplink.first_source, coordinator, message.body_case(),
                                       TrafficKind::other, message.ByteSizeLong(),
                                       [](Duration /*delay*/) {});
  }
}

}  // namespace zomara
