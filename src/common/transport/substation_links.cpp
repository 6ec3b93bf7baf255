#include "common/transport/substation_links.hpp"

#include <algorithm>

#include "common/core/meter_link.hpp"
#include "common/core/random.hpp"
#include "common/protocol/bundle.hpp"
#include "common/protocol/envelope.hpp"
#include "common/protocol/fragment.hpp"
#include "common/protocol/island_summaries.hpp"
#include "common/transport/shared_file.hpp"

namespace zomara {

/// One direction.
struct SubstationLinks::Link {
  struct Counters {
    std::atomic<std::uint64_t> byte_count;
    std::atomic<std::uint64_t> dropped_byte_count;
    std::atomic<std::int64_t> max_delay_ns;  ///< A lost update is harmless.
  };

  std::atomic<std::int64_t> idle_ns;  ///< When the last queued datagram has left.
  std::atomic<std::uint64_t> datagram_count;
  std::array<Counters, traffic_kind_names.size()> counters;
};

struct SubstationLinks::SharedLayout {
  static constexpr std::uint64_t current_version = 1;

  std::atomic<std::uint64_t> version;
  std::array<Link, link_direction_names.size() * max_feeder_count> links;
};

namespace {

constexpr std::uint64_t loss_stream = 0x11b5;
constexpr Duration default_queue_time = 250ms;

std::vector<std::optional<SubstationId>> list_meter_substations(const Grid& grid) {
  std::vector<std::optional<SubstationId>> substations(grid.units.size());
  for (std::size_t index = 0; index < substations.size(); ++index) {
    if (const auto relays = list_link_relays(grid, to_id<UnitId>(index)); !relays.empty()) {
      substations[index] = grid[relays.front()].substation;
    }
  }
  return substations;
}

/// Time is divided into bursts, each of which is lost or not, so every process agrees on them.
bool is_lost(GridTime time, const LinkLimits& limits, Random link_random,
             std::uint64_t datagram_index) {
  const Duration burst = from_seconds(limits.burst_ms / 1000);
  const Duration phase = from_seconds(link_random.draw_uniform(0, limits.burst_ms / 1000));
  const std::uint64_t draw_index =
      burst > 0s ? (time.time_since_epoch() + phase) / burst : datagram_index;
  return Random(link_random(), draw_index).draw_bernoulli(limits.loss_percent / 100);
}

}  // namespace

TrafficKind get_traffic_kind(wire::Message::BodyCase body) {
  switch (body) {
    case wire::Message::kReport:
      return TrafficKind::report;
    case wire::Message::kMeterReading:
      return TrafficKind::meter;
    case wire::Message::kRelayStatus:
      return TrafficKind::status;
    case wire::Message::kLogAppend:
    case wire::Message::kLogAcknowledgement:
      return TrafficKind::log;
    case wire::Message::kIncidentSummary:
      return TrafficKind::summary;
    case wire::Message::kTableSlice:
      return TrafficKind::table;
    case wire::Message::kModelRequest:
    case wire::Message::kModelChunk:
      return TrafficKind::model;
    default:
      return TrafficKind::other;
  }
}

SubstationLinks::SubstationLinks(const Grid& grid, std::uint64_t seed)
    : grid_(grid), seed_(seed), meter_substations_(list_meter_substations(grid)) {
  const auto links =
      std::make_shared<std::vector<Link>>(link_direction_names.size() * grid.substations.size());
  links_ = {links, links->data()};
}

SubstationLinks::SubstationLinks(const Grid& grid, const std::filesystem::path& runtime_directory)
    : grid_(grid), meter_substations_(list_meter_substations(grid)) {
  const auto layout = map_shared_file<SharedLayout>(runtime_directory / "substation-links");
  links_ = {layout, layout->links.data()};
}

std::optional<SubstationId> SubstationLinks::find_substation(NodeId node) const {
  if (node.role == Role::relay && node.index < grid_.feeders.size()) {
    return grid_.feeders[node.index].substation;
  }
  return node.role == Role::meter && node.index < meter_substations_.size()
             ? meter_substations_[node.index]
             : std::nullopt;
}

std::optional<Duration> SubstationLinks::transmit_datagram(GridTime now, const LinkLimits& limits,
                                                           SubstationId substation,
                                                           LinkDirection direction,
                                                           TrafficKind kind,
                                                           std::size_t payload_size) {
  if (!limits.is_active()) {
    return Duration{};
  }
  const std::size_t index =
      link_direction_names.size() * to_index(substation) + to_index(direction);
  Link& link = links_.get()[index];
  Link::Counters& counters = link.counters.at(to_index(kind));
  const std::size_t size = datagram_header_size + payload_size;
  const Duration max_wait =
      limits.queue_ms > 0 ? from_seconds(limits.queue_ms / 1000) : default_queue_time;
  std::int64_t idle_ns = link.idle_ns;
  GridTime end_time;
  do {
    const GridTime start_time = std::max(now, to_grid_time(idle_ns));
    if (start_time > now + max_wait) {
      counters.dropped_byte_count += size;
      return std::nullopt;
    }
    end_time = start_time + get_transmission_time(size, limits.kbit_s);
  } while (!link.idle_ns.compare_exchange_weak(idle_ns, to_nanoseconds(end_time)));
  counters.byte_count += size;
  counters.max_delay_ns = std::max<std::int64_t>(counters.max_delay_ns, (end_time - now).count());
  const Random link_random(Random(seed_, loss_stream)(), index);
  return is_lost(end_time, limits, link_random, link.datagram_count++)
             ? std::nullopt
             : std::optional(end_time - now);
}

bool SubstationLinks::record_fragment(NodeId sender, FragmentIndex fragment, bool is_lost) {
  const std::pair key(sender, fragment.substation);
  if (is_lost) {
    incomplete_messages_.insert(key);
  } else if (fragment.index == 0) {
    incomplete_messages_.erase(key);
  }
  return fragment.is_last() && !incomplete_messages_.contains(key);
}

void SubstationLinks::transmit_messages(GridTime now, const LinkLimits& limits, NodeId sender,
                                        const Outbox& outbox, std::size_t summary_copy_count,
                                        const Receiver& receive_message) {
  const std::optional<SubstationId> source = find_substation(sender);
  std::optional<SummaryTrimmer> trimmer;
  const wire::Message* summary_message = nullptr;  // That of `trimmer`.
  for (auto first = outbox.begin(); first != outbox.end();) {
    const std::optional<SubstationId> destination = find_substation(first->destination);
    const auto end = std::find_if(first + 1, outbox.end(), [&](const OutgoingMessage& next) {
      return !destination || next.message != first->message || next.fragment != first->fragment ||
             find_substation(next.destination) != destination;
    });
    std::shared_ptr<const wire::Message> message = first->message;
    const auto transmit = [&](SubstationId substation, LinkDirection direction, std::size_t size) {
      return transmit_datagram(now, limits, substation, direction,
                               get_traffic_kind(message->body_case()), size);
    };
    std::optional<Duration> delay;
    if (source) {
      delay = transmit(*source, LinkDirection::up, envelope_overhead + message->ByteSizeLong());
    } else if (!destination) {
      delay = Duration{};
    } else if (const FragmentIndex fragment = first->fragment; fragment.count > 1) {
      const std::size_t size = get_bundle_size(message->ByteSizeLong(), end - first);
      delay = transmit(*destination, LinkDirection::down, get_fragment_size(size, fragment.count));
      delay = record_fragment(sender, fragment, !delay) ? delay : std::nullopt;
    } else if (!message->has_incident_summary()) {
      delay = transmit(*destination, LinkDirection::down,
                       get_bundle_size(message->ByteSizeLong(), end - first));
    } else {
      if (std::exchange(summary_message, message.get()) != message.get()) {
        trimmer.emplace(message->incident_summary());
      }
      const auto trimmed = trimmer.value().trim_lists(grid_[*destination].feeders);
      // A receiver tells datagrams apart by their message objects.
      message = trimmed ? std::make_shared<wire::Message>(*trimmed) : message;
      for (std::size_t copy = 0; copy < summary_copy_count; ++copy) {
        const std::optional<Duration> copy_delay = transmit(
            *destination, LinkDirection::down, envelope_overhead + message->ByteSizeLong());
        delay = delay ? delay : copy_delay;
      }
    }
    for (; first != end; ++first) {
      if (delay) {
        receive_message({first->destination, message}, *delay);
      }
    }
  }
}

std::vector<TrafficRow> SubstationLinks::list_traffic() const {
  constexpr std::size_t direction_count = link_direction_names.size();
  std::vector<TrafficRow> rows;
  for (std::size_t index = 0; index < direction_count * grid_.substations.size(); ++index) {
    for (std::size_t kind = 0; kind < traffic_kind_names.size(); ++kind) {
      const Link::Counters& counters = links_.get()[index].counters[kind];
      if (counters.byte_count + counters.dropped_byte_count > 0) {
        rows.push_back({to_id<SubstationId>(index / direction_count),
                        to_id<LinkDirection>(index % direction_count), to_id<TrafficKind>(kind),
                        counters.byte_count, counters.dropped_byte_count,
                        to_seconds(Duration(counters.max_delay_ns))});
      }
    }
  }
  return rows;
}

}  // namespace zomara
