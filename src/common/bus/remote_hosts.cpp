#include "common/bus/remote_hosts.hpp"

#include <algorithm>
#include <set>

#include "common/bus/bridge.hpp"
#include "common/protocol/packing.hpp"
#include "common/transport/wait.hpp"

namespace zomara {
namespace {

/// 50,000 relays need 1,700 frame parts at each sample, so they share datagrams if the MTU allows.
SocketOptions make_frame_options(const NodeConfig& config) {
  std::size_t size = 60'000;
  for (const Peer& peer : config.peers) {
    if (peer.id.role == Role::bus) {
      size =
          std::min(size, get_route_payload_size(get_channel_endpoint(peer, Channel::process_bus)));
    }
  }
  return {.max_concatenated_size = size};
}

}  // namespace

bool RemoteHosts::has_bridge(const NodeConfig& config) {
  return std::ranges::any_of(config.peers, [&](const Peer& peer) {
    return peer.id.role == Role::bus && peer.host_index != config.self.host_index;
  });
}

RemoteHosts::RemoteHosts(const NodeConfig& config, const Grid& grid, const HostClock& clock)
    : substations_(grid.substations),
      config_updates_(config),
      clock_(clock),
      bridges_(config),
      last_command_by_feeder_(grid.feeders.size()),
      clock_channel_(config, Channel::clock, {}),
      frame_channel_(config, Channel::process_bus, GridTime::max(), make_frame_options(config)) {
  plan_frames(config);
}

void RemoteHosts::plan_frames(const NodeConfig& config) {
  bridges_ = BusNodes(config);
  host_by_feeder_.assign(last_command_by_feeder_.size(), std::nullopt);
  units_by_host_.clear();
  for (const Peer& peer : config.peers) {
    if (peer.id.role == Role::meter && peer.host_index != config.self.host_index) {
      units_by_host_[peer.host_index].push_back(to_id<UnitId>(peer.id.index));
    }
    if (peer.id.role == Role::relay && peer.host_index != config.self.host_index &&
        peer.id.index < host_by_feeder_.size()) {
      host_by_feeder_[peer.id.index] = peer.host_index;
    }
  }
  frame_by_host_.clear();
  for (const Substation& substation : substations_) {
    std::set<std::uint32_t> hosts;
    for (const FeederId feeder : substation.feeders) {
      if (const auto& host = host_by_feeder_[to_index(feeder)]) {
        hosts.insert(*host);
      }
    }
    for (const std::uint32_t host : hosts) {
      std::vector<FramePart>& parts = frame_by_host_[host];
      if (parts.empty() ||
          parts.back().entries.size() + substation.feeders.size() > max_frame_entry_count) {
        parts.emplace_back();
      }
      for (const FeederId feeder : substation.feeders) {
        parts.back().entries.push_back({feeder, {}});
      }
    }
  }
}

Duration RemoteHosts::recover_clock_offset() {
  Duration offset{};
  const MonotonicTime deadline = clock_.get_now().monotonic + 3 * clock_request_period;
  while (clock_.get_now().monotonic < deadline) {
    wait_until_readable({clock_channel_.get_descriptor()}, deadline);
    clock_channel_.receive_payloads({}, [&](NodeId, std::string_view payload) {
      const auto request = parse_struct<ClockExchange>(payload);
      if (request && request->grid_ns > 0) {
        offset = std::max(offset, Duration(request->grid_ns) - get_boot_time().time_since_epoch());
      }
      return request.has_value();
    });
  }
  return offset;
}

void RemoteHosts::start_receiving() { frame_channel_.set_start_time(clock_.get_now().grid); }

void RemoteHosts::send_frames(GridTime time, std::span<const Reading> readings) {
  if (const auto config = config_updates_.take_update()) {
    const std::scoped_lock lock(frame_channel_mutex_);
    plan_frames(*config);
  }
  const Now now = clock_.get_now();
  for (auto& [host, parts] : frame_by_host_) {
    const auto part_count = static_cast<std::uint32_t>(parts.size());
    for (std::uint32_t part_index = 0; part_index < part_count; ++part_index) {
      FramePart& part = parts[part_index];
      part.header = {to_nanoseconds(time), part_index, part_count};
      for (FrameEntry& entry : part.entries) {
        const std::size_t feeder = to_index(entry.feeder);
        // Of a neighbour on another host, a relay sees only the breaker.
        entry.reading = host_by_feeder_[feeder] == host
                            ? readings[feeder]
                            : Reading{.breaker = readings[feeder].breaker};
      }
    }
    send_frame(now, host, 0);
  }
  // A relay needs only the first copy.
  for (const auto& [host, parts] : frame_by_host_) {
    send_frame(now, host, 1);
  }
}

void RemoteHosts::send_frame(Now now, std::uint32_t host, std::size_t lane) {
  const auto& bridges = bridges_.get_nodes(host);
  if (lane >= bridges.size()) {
    return;
  }
  const std::scoped_lock lock(frame_channel_mutex_);
  for (const FramePart& part : frame_by_host_.at(host)) {
    frame_channel_.queue_payload(now, bridges[lane].id, encode_frame_part(part));
  }
  frame_channel_.flush_payloads(now);
}

void RemoteHosts::send_unit_frames(GridTime time, std::span<const UnitSample> samples) {
  const Now now = clock_.get_now();
  const std::scoped_lock lock(frame_channel_mutex_);
  for (const auto& [host, units] : units_by_host_) {
    UnitFrame frame{time};
    for (const UnitId unit : units) {
      // A reloaded file can list a unit that the running plant lacks.
      if (to_index(unit) < samples.size()) {
        frame.entries.push_back({unit, samples[to_index(unit)]});
      }
    }
    for (const std::string& payload : encode_unit_frame(frame)) {
      for (const Peer& bridge : bridges_.get_nodes(host)) {
        frame_channel_.queue_payload(now, bridge.id, payload);
      }
    }
  }
  frame_channel_.flush_payloads(now);
}

void RemoteHosts::receive_from_bridges(Duration timeout, const CommandHandler& handle_command) {
  wait_until_readable({clock_channel_.get_descriptor(), frame_channel_.get_descriptor()},
                      clock_.get_now().monotonic + timeout);
  clock_channel_.receive_payloads({}, [&](NodeId sender, std::string_view payload) {
    auto exchange = parse_struct<ClockExchange>(payload);
    if (exchange) {
      const Now now = clock_.get_now();
      exchange->grid_ns = to_nanoseconds(now.grid);
      clock_channel_.queue_payload(now, sender, view_bytes(*exchange));
      clock_channel_.flush_payloads(now);
    }
    return exchange.has_value();
  });
  const std::scoped_lock lock(frame_channel_mutex_);
  frame_channel_.receive_payloads(clock_.get_now(), [&](NodeId sender, std::string_view payload) {
    if (const std::optional<UnitCommand> command = parse_unit_command(payload)) {
      return add_unit_command(sender, *command);
    }
    const std::vector<PackedCommand> commands = parse_command_batch(payload);
    // One relay's invalid command must not discard the others in the batch.
    bool are_all_valid = !commands.empty();
    for (const PackedCommand& command : commands) {
      are_all_valid &=
          is_bridge_of(sender, command.feeder) &&
          (std::exchange(last_command_by_feeder_[command.feeder], command) == command ||
           handle_command(command));
    }
    return are_all_valid;
  });
}

bool RemoteHosts::add_unit_command(NodeId sender, const UnitCommand& command) {
  const bool is_own_unit = std::ranges::any_of(units_by_host_, [&](const auto& host) {
    return std::ranges::count(host.second, command.unit) > 0 &&
           std::ranges::count(bridges_.get_nodes(host.first), sender, &Peer::id) > 0;
  });
  if (is_own_unit) {
    unit_commands_[command.unit] = {command, clock_.get_now().grid};
  }
  return is_own_unit;
}

std::vector<ReceivedUnitCommand> RemoteHosts::take_unit_commands() {
  const std::scoped_lock lock(frame_channel_mutex_);
  std::vector<ReceivedUnitCommand> commands;
  for (const auto& [unit, received] : std::exchange(unit_commands_, {})) {
    commands.push_back(received);
  }
  return commands;
}

bool RemoteHosts::is_bridge_of(NodeId sender, std::uint32_t feeder) const {
  return feeder < host_by_feeder_.size() && host_by_feeder_[feeder] &&
         std::ranges::count(bridges_.get_nodes(*host_by_feeder_[feeder]), sender, &Peer::id) > 0;
}

void RemoteHosts::add_counters(CounterTotals& totals) const {
  clock_channel_.get_counters().add_to(totals);
  frame_channel_.get_counters().add_to(totals);
}

}  // namespace zomara
