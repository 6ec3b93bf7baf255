#include "coordinator/iec104/station.hpp"

#include <algorithm>

#include <fmt/core.h>

namespace zomara::iec104 {

Station::Group::Group(const StationContext& context, std::size_t master_index)
    : reporter(context.image, context.config.masters[master_index].name,
               context.config.common_address),
      control(context, master_index, reporter) {}

Station::Station(const Iec104Config& config, const PointList& points, std::string request_id_prefix)
    : config_(config),
      image_(points),
      context_{config, image_, output_, diagnostics_, std::move(request_id_prefix)} {
  for (std::size_t index = 0; index < config.masters.size(); ++index) {
    groups_.emplace_back(context_, index);
  }
}

void Station::apply_snapshot(MonotonicTime now, Snapshot snapshot) {
  close_if_unavailable(now);
  // A master can start before the store is loaded, and so before its cursor is known.
  const bool was_loaded = image_.get_snapshot().write_time != GridTime();
  image_.apply_snapshot(std::move(snapshot));
  std::uint64_t first_needed_number = image_.get_end_event_number();
  for (Group& group : groups_) {
    EventQueue& events = group.reporter.get_events();
    if (!group.started_id || !was_loaded) {
      events.follow_committed_cursor();
    }
    first_needed_number = std::min(first_needed_number, events.get_first_unacknowledged());
    group.reporter.handle_snapshot();
  }
  if (const std::size_t count = image_.trim_events(first_needed_number); count > 0) {
    diagnostics_.report_error(now, "events_dropped",
                              fmt::format("dropped {} events, because a master is over {} behind",
                                          count, ProcessImage::max_event_count),
                              count);
  }
  advance_time(now);
}

bool Station::is_available(MonotonicTime now) const {
  const Snapshot& snapshot = image_.get_snapshot();
  return snapshot.is_available && now - snapshot.now.monotonic <= max_snapshot_age;
}

void Station::close_if_unavailable(MonotonicTime now) {
  while (!connections_.empty() && !is_available(now)) {
    drop_connection(now, connections_.begin()->first,
                    {"connections_dropped", "this coordinator has no current data"});
  }
}

std::optional<std::size_t> Station::admit_peer(MonotonicTime now, const std::string& address) {
  const auto master = std::ranges::find_if(config_.masters, [&](const Iec104Master& candidate) {
    return std::ranges::count(candidate.addresses, address) > 0;
  });
  if (master != config_.masters.end() && is_available(now)) {
    return master - config_.masters.begin();
  }
  diagnostics_.report_error(
      now, "connections_refused",
      fmt::format("refused a connection from {}: {}", address,
                  master == config_.masters.end() ? "no master lists this address"
                                                  : "this coordinator has no current data"));
  return std::nullopt;
}

void Station::open_connection(MonotonicTime now, ConnectionId id, std::size_t master_index) {
  std::vector<ConnectionId> standby_ids;
  for (const auto& [other_id, other] : connections_) {
    if (other.master_index == master_index && other_id != groups_[master_index].started_id) {
      standby_ids.push_back(other_id);
    }
  }
  if (standby_ids.size() + (groups_[master_index].started_id ? 1 : 0) >= max_connection_count) {
    drop_connection(now, standby_ids.front(),
                    {"connections_dropped",
                     fmt::format("the master has over {} connections", max_connection_count)});
  }
  connections_.emplace(id, Connection{master_index, Link(config_.link, now)});
  diagnostics_.add_count("connections_accepted");
}

void Station::receive_bytes(MonotonicTime now, ConnectionId id, std::string_view bytes) {
  close_if_unavailable(now);
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) {
    return;
  }
  Connection& connection = entry->second;
  try {
    while (!bytes.empty()) {
      const std::optional<std::string> asdu = connection.link.receive_bytes(now, bytes);
      follow_link_state(id, connection);
      if (asdu) {
        groups_[connection.master_index].control.handle_request(get_now(now),
                                                                decode_request(*asdu));
        connection.link.set_busy(groups_[connection.master_index].control.has_telemetry_backlog());
      }
    }
    send_frames(now, id, connection);
  } catch (const ProtocolError& error) {
    drop_connection(now, id, error);
  }
}

void Station::follow_link_state(ConnectionId id, const Connection& connection) {
  Group& group = groups_[connection.master_index];
  const Link::State state = connection.link.get_state();
  if (group.started_id == id) {
    group.reporter.get_events().acknowledge_frames(connection.link.get_acknowledged_count());
    if (state == Link::State::stopped) {
      stop_group(group);
    }
  } else if (state == Link::State::started) {
    // The master has switched over, so the previous connection's frames get no acknowledgement.
    if (group.started_id) {
      close_connection(*group.started_id);
    }
    group.started_id = id;
    group.reporter.start_connection();
  }
}

void Station::stop_group(Group& group) {
  group.started_id.reset();
  group.reporter.stop_connection();
  group.control.stop_connection();
}

void Station::close_connection(ConnectionId id) {
  if (const auto entry = connections_.extract(id)) {
    if (Group& group = groups_[entry.mapped().master_index]; group.started_id == id) {
      stop_group(group);
    }
    output_.closed_connections.push_back(id);
  }
}

void Station::drop_connection(MonotonicTime now, ConnectionId id, const ProtocolError& error) {
  diagnostics_.report_error(
      now, error.counter,
      fmt::format("closed a connection of master {}: {}",
                  config_.masters[connections_.at(id).master_index].name, error.what()));
  close_connection(id);
}

/// Replies to telemetry and the reporter's ASDUs take turns, so that neither starves the other.
std::optional<std::string> Station::take_asdu(MonotonicTime now, const Link& link, Group& group) {
  std::optional<std::string> asdu = group.control.take_reply();
  for (int turn = 0; turn < 2 && !asdu; ++turn) {
    asdu = std::exchange(group.is_reporter_next, !group.is_reporter_next)
               ? group.reporter.take_asdu(now, link.get_sent_count() + 1)
               : group.control.take_telemetry_reply();
  }
  return asdu;
}

void Station::send_frames(MonotonicTime now, ConnectionId id, Connection& connection) {
  Group& group = groups_[connection.master_index];
  Link& link = connection.link;
  if (link.can_send() && !std::exchange(group.is_initialization_reported, true)) {
    AsduBuilder asdu(TypeId::end_of_initialization, Cause::initialized, config_.common_address);
    asdu.add_object(0, {0, Quality::good});
    link.send_asdu(now, asdu.get_bytes());
  }
  while (link.can_send()) {
    const std::optional<std::string> asdu = take_asdu(now, link, group);
    if (!asdu) {
      break;
    }
    link.set_busy(group.control.has_telemetry_backlog());
    link.send_asdu(now, *asdu);
  }
  if (std::string bytes = link.take_output(); !bytes.empty()) {
    output_.writes.emplace_back(id, std::move(bytes));
  }
}

void Station::handle_response(MonotonicTime now, std::size_t master_index, std::uint64_t call_id,
                              const HttpResponse& response) {
  groups_[master_index].control.handle_response(get_now(now), call_id, response);
  advance_time(now);
}

void Station::advance_time(MonotonicTime now) {
  close_if_unavailable(now);
  for (Group& group : groups_) {
    group.control.advance_time(get_now(now));
  }
  for (auto next = connections_.begin(); next != connections_.end();) {
    auto& [id, connection] = *next++;
    try {
      connection.link.advance_time(now);
      send_frames(now, id, connection);
    } catch (const ProtocolError& error) {
      drop_connection(now, id, error);
    }
  }
}

EventCursors Station::get_cursors() const {
  EventCursors cursors;
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    const Group& group = groups_[index];
    if (const auto cursor = group.reporter.get_events().find_cursor(group.started_id.has_value())) {
      cursors[config_.masters[index].name] = *cursor;
    }
  }
  return cursors;
}

}  // namespace zomara::iec104
