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

namespace zomara {

/// A host's process bus in shared memory. The source (the plant or the bridge) writes the clock and
/// readings, and each relay its own command slot. Every operation is wait-free.
struct BusLayout {
  static constexpr std::uint64_t current_version = 2;
  static constexpr std::size_t ring_size = 16;
  static constexpr std::size_t bits_per_word = 64;

  void write_reading(FeederId feeder, GridTime time, const Reading& reading);
  std::optional<Reading> read_reading(FeederId feeder, GridTime time) const;

  /// Wakes the relays, after the readings of `time` are written.
  void announce_sample(GridTime time);

  /// Replaces the feeder's previous command if the source has not taken it.
  void post_command(const PackedCommand& command);

  /// Takes the posted commands. If there are none, it first waits up to `timeout` for one.
  std::vector<PackedCommand> take_commands(Duration timeout);

  std::atomic<std::uint64_t> version;
  std::atomic<std::int64_t> clock_offset_ns;  ///< Sample clock less monotonic clock; 0 if unset.
  std::atomic<std::int64_t> newest_sample_ns;
  std::atomic<std::int64_t> announcement_ns;  ///< When it was announced, on the monotonic clock.
  std::array<WakeTree, 2> wake_trees;         ///< By `WakeClass`.
  /// How long recent samples waited for their relays. A lost update is harmless.
  alignas(cache_line_size) std::atomic<std::int64_t> mean_lag_ns;
  alignas(cache_line_size) Futex command_futex;
  std::array<std::atomic<std::uint64_t>, max_feeder_count / bits_per_word + 1> posted_command_bits;
  std::array<SharedSlot<PackedCommand>, max_feeder_count> commands;
  std::array<SharedSlot<Reading>, ring_size * max_feeder_count> readings;
};

/// Samples take turns over the bits of the futex mask, so a relay can choose which ones wake it.
constexpr std::uint32_t get_wake_bit(GridTime sample_time) {
  return 1U << (sample_time.time_since_epoch() / sample_period % 32);
}

std::shared_ptr<BusLayout> map_bus_layout(const std::filesystem::path& runtime_directory);

}  // namespace zomara
