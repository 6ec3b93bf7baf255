#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "common/bus/clock.hpp"
#include "common/bus/frame.hpp"
#include "common/bus/unit_bus.hpp"
#include "common/core/grid.hpp"
#include "common/transport/secure_channel.hpp"

namespace zomara {

/// The plant's end of the links to the bridges of other hosts.
class RemoteHosts {
 public:
  using CommandHandler = std::function<bool(const PackedCommand&)>;

  static bool has_bridge(const NodeConfig& config);

  /// `clock` must outlive this object.
  RemoteHosts(const NodeConfig& config, const Grid& grid, const HostClock& clock);

  /// Listens for a few request periods, and returns the latest sample clock that any host kept, as
  /// an offset from `get_boot_time`; 0 if there is none. Call it before `start_receiving`.
  Duration recover_clock_offset();

  /// Call once the sample clock is set.
  void start_receiving();

  /// `readings` is by feeder. It may run beside `receive_from_bridges`.
  void send_frames(GridTime time, std::span<const Reading> readings);

  /// `samples` is by unit. Call it on the thread of `send_frames`, which follows moved meters.
  void send_unit_frames(GridTime time, std::span<const UnitSample> samples);

  /// Waits up to `timeout`, answers clock requests, and passes on commands for each bridge's own
  /// relays, once for both lanes. `handle_command` returns false for a malformed one.
  void receive_from_bridges(Duration timeout, const CommandHandler& handle_command);

  /// Returns what `receive_from_bridges` has received for each bridge's own units since the
  /// previous call.
  std::vector<ReceivedUnitCommand> take_unit_commands();

  void add_counters(CounterTotals& totals) const;

 private:
  void plan_frames(const NodeConfig& config);
  void send_frame(Now now, std::uint32_t host, std::size_t lane);
  bool is_bridge_of(NodeId sender, std::uint32_t feeder) const;
  bool add_unit_command(NodeId sender, const UnitCommand& command);

  std::vector<Substation> substations_;
  ConfigSubscription config_updates_;
  const HostClock& clock_;
  BusNodes bridges_;
  std::vector<std::optional<std::uint32_t>> host_by_feeder_;  ///< Empty for the plant's host.
  std::map<std::uint32_t, std::vector<FramePart>> frame_by_host_;
  std::map<std::uint32_t, std::vector<UnitId>> units_by_host_;
  std::vector<std::optional<PackedCommand>> last_command_by_feeder_;
  std::map<UnitId, ReceivedUnitCommand> unit_commands_;  ///< The newest of each unit.
  SecureChannel clock_channel_;
  std::mutex frame_channel_mutex_;
  SecureChannel frame_channel_;
};

}  // namespace zomara
