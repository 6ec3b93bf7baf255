#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <vector>

#include "common/bus/frame.hpp"
#include "common/bus/futex.hpp"
#include "common/bus/shared_slot.hpp"
#include "common/bus/wake_tree.hpp"
#include "common/core/grid.hpp"
#include "common/core/trip_voter.hpp"
#include "common/transport/routes.hpp"

namespace zomara {

/// A concentrator's newest message for all the relays of its shard.
struct Broadcast {
  GridTime stamp;
  std::string_view payload;
};

/// The size of a broadcast's payload, and then its bytes.
using BroadcastBuffer = std::array<std::uint64_t, 2 + max_message_size / sizeof(std::uint64_t)>;

/// A host's process bus in shared memory. Each source (the plant, or a bridge for each lane) writes
/// the clock and its own lane's readings, and each relay its own command slot. Nothing blocks.
struct BusLayout {
  static constexpr std::uint64_t current_version = 4;
  static constexpr std::size_t ring_size = 16;
  static constexpr std::size_t bits_per_word = 64;
  static constexpr std::size_t max_concentrator_count = 32;

  /// A bit for each feeder.
  using PostedBits = std::array<std::atomic<std::uint64_t>, max_feeder_count / bits_per_word + 1>;

  /// Allocates every page that the relay of `feeder` can need at a trip.
  void allocate_relay_pages(FeederId feeder);

  void write_reading(FeederId feeder, GridTime time, const Reading& reading, std::size_t lane = 0);

  /// Returns the reading from any lane that has it.
  std::optional<Reading> read_reading(FeederId feeder, GridTime time) const;

  /// Wakes the relays, after the readings of `time` are written. An older sample than the newest
  /// is ignored.
  void announce_sample(GridTime time);

  /// Replaces the feeder's previous command if a source has not taken it.
  void post_command(const PackedCommand& command);

  /// Returns the feeder's newest command, whether or not a source has taken it.
  std::optional<PackedCommand> read_command(FeederId feeder) const;

  /// Takes the commands that `lane` has not taken. If there are none, it first waits up to
  /// `timeout` for one, or for a backup command.
  std::vector<PackedCommand> take_commands(Duration timeout, std::size_t lane = 0);

  /// Replaces the relay's previous command for that breaker of its substation.
  void post_backup_command(const BackupCommand& command, std::uint32_t breaker_index);

  /// Ends the sources' waits, after one or more calls of `post_backup_command`.
  void announce_backup_commands();

  std::vector<BackupCommand> take_backup_commands(std::size_t lane);

  /// Wakes the relays up to `wake_rank` that wait for it, unless the other lane has.
  /// Returns false if `concentrator_index` or the size of `payload` is out of range.
  bool publish_broadcast(std::size_t lane, std::uint32_t concentrator_index, GridTime stamp,
                         std::string_view payload, std::uint32_t wake_rank);

  bool has_broadcast(std::uint32_t concentrator_index, GridTime after) const {
    return newest_broadcast_ns.at(concentrator_index) > to_nanoseconds(after);
  }

  /// Returns the concentrator's newest broadcast, if its stamp is later than `after`. Its payload
  /// is in `buffer`.
  std::optional<Broadcast> read_broadcast(std::uint32_t concentrator_index, GridTime after,
                                          BroadcastBuffer& buffer) const;

  /// Wakes one gateway, unless one has been woken and has not yet read the relays' queues.
  void notify_gateway();

  std::atomic<std::uint64_t> version;
  std::atomic<std::int64_t> clock_offset_ns;  ///< Sample clock less `get_boot_time`; 0 if unset.
  std::atomic<std::int64_t> clock_limit_ns;   ///< The sample clock pauses here; 0 if it never does.
  std::atomic<std::int64_t> newest_sample_ns;
  std::atomic<std::int64_t> announcement_ns;  ///< When it was announced, on the monotonic clock.
  std::array<std::atomic<std::int64_t>, max_concentrator_count> newest_broadcast_ns;
  std::atomic<std::uint32_t> rank_count;  ///< Of the table by which relays last chose their groups.
  std::array<WakeTree, 3> wake_trees;     ///< By `WakeClass`.
  /// How long recent samples waited for their relays. A lost update is harmless.
  alignas(cache_line_size) std::atomic<std::int64_t> mean_lag_ns;
  alignas(cache_line_size) Futex gateway_futex;
  std::atomic<bool> is_gateway_notified;
  std::atomic<std::int64_t> notification_ns;  ///< When a gateway last took one; monotonic.
  // These three are in what earlier releases leave as padding.
  std::array<std::atomic<std::int64_t>, lane_count> poll_times_ns;  ///< Of each gateway; monotonic.
  std::atomic<std::int64_t> woken_sample_ns;  ///< The newest for which every relay has been woken.
  std::atomic<std::uint32_t> relay_count;     ///< Of the host; 0 until a bus node sets it.
  alignas(cache_line_size) Futex command_futex;
  std::array<SharedSlot<PackedCommand>, max_feeder_count> commands;

  /// Each lane has one process, so its slots have one writer.
  struct Lane {
    PostedBits posted_command_bits;
    std::array<SharedSlot<BroadcastBuffer>, max_concentrator_count> broadcasts;
    std::array<SharedSlot<Reading>, ring_size * max_feeder_count> readings;
  };
  std::array<Lane, lane_count> lanes;

  // Earlier releases map the file up to here, so they share it during an upgrade.
  struct BackupLane {
    alignas(cache_line_size) std::atomic<bool> is_announced;
    PostedBits posted_relay_bits;
    std::array<std::atomic<std::uint64_t>, max_feeder_count> posted_breaker_bits;  ///< By relay.
  };
  std::array<BackupLane, lane_count> backup_lanes;
  std::array<std::atomic<std::int64_t>, max_feeder_count> watchdog_times_ns;  ///< See `TripVoter`.
  /// By relay and breaker index, so that each slot has one writer.
  std::array<std::array<SharedSlot<BackupCommand>, max_feeders_per_substation>, max_feeder_count>
      backup_commands;
};

/// Samples take turns over the low half of the futex mask, and concentrators share the high half,
/// so a relay can choose what wakes it.
inline constexpr std::uint32_t sample_wake_mask = 0xffff;

constexpr std::uint32_t get_wake_bit(GridTime sample_time) {
  return 1U << (sample_time.time_since_epoch() / sample_period % 16);
}

constexpr std::uint32_t get_broadcast_bit(std::uint32_t concentrator_index) {
  return 1U << (16 + concentrator_index % 16);
}

std::shared_ptr<BusLayout> map_bus_layout(const std::filesystem::path& runtime_directory);

}  // namespace zomara
