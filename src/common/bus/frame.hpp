#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/process_bus.hpp"
#include "common/protocol/outbox.hpp"

// The process bus's wire formats. docs/process-bus.md specifies them.

namespace zomara {

/// One feeder at one sample instant.
struct Reading {
  float frequency_hz;
  float voltage_pu;
  float load_mw;
  /// Twice the operation count, plus 1 if open, plus the flags below.
  std::uint32_t breaker;
};

/// See `Sample::unsaved_counters`.
inline constexpr std::uint32_t unsaved_counter_flag = 1U << 31;
/// See `Sample::unknown_breakers`.
inline constexpr std::uint32_t unknown_breaker_flag = 1U << 30;
/// See `Sample::unexplained_openings`.
inline constexpr std::uint32_t unexplained_opening_flag = 1U << 29;
/// See `Sample::untimed_openings`.
inline constexpr std::uint32_t untimed_opening_flag = 1U << 28;
/// See `Sample::interrupted_breakers`.
inline constexpr std::uint32_t interrupted_breaker_flag = 1U << 27;
/// See `Sample::unobserved_breakers`. It is the lowest flag.
inline constexpr std::uint32_t unobserved_breaker_flag = 1U << 26;
/// A frame never has these bits.
inline constexpr std::uint32_t extended_breaker_flags =
    unexplained_opening_flag | untimed_opening_flag | interrupted_breaker_flag |
    unobserved_breaker_flag;

constexpr std::uint32_t pack_breaker(BreakerState state) {
  return state.operation_count << 1 | static_cast<std::uint32_t>(state.is_open);
}

constexpr BreakerState unpack_breaker(std::uint32_t bits) {
  return {(bits & (unobserved_breaker_flag - 1)) >> 1, (bits & 1) != 0};
}

/// Removes `extended_breaker_flags`. The plant sets only `unexplained_opening_flag`, which is kept
/// as the sign of an open feeder's zero load.
Reading encode_reading(Reading reading);
Reading decode_reading(Reading reading);

struct FrameHeader {
  std::int64_t sample_ns;
  std::uint32_t part_index;
  std::uint32_t part_count;
};

struct FrameEntry {
  FeederId feeder;
  Reading reading;
};

/// One datagram of a host's frame. It holds whole substations, so it is usable alone.
struct FramePart {
  FrameHeader header{};
  std::vector<FrameEntry> entries;
};

inline constexpr std::size_t max_frame_entry_count =
    (max_message_size - sizeof(FrameHeader)) / sizeof(FrameEntry);

std::string encode_frame_part(const FramePart& part);
std::optional<FramePart> parse_frame_part(std::string_view payload);

struct PackedCommand {
  std::uint32_t feeder;
  std::uint16_t operation;
  std::uint16_t mode;
  std::uint16_t is_sample_decision;
  std::uint16_t may_close_unobserved;
  std::uint32_t operation_count;
  std::uint64_t table_version;
  std::int64_t expiry_ns;
  std::int64_t sample_ns;  ///< The newest sample that the relay had read.

  bool operator==(const PackedCommand&) const = default;
};

PackedCommand pack_command(const BreakerCommand& command, GridTime sample_time);

/// Returns nothing if `operation` or `mode` is out of range.
std::optional<BreakerCommand> unpack_command(const PackedCommand& packed);

inline constexpr std::size_t max_batch_command_count = max_message_size / sizeof(PackedCommand);

/// Returns the payloads that carry `commands`, each with at most `max_batch_command_count`.
std::vector<std::string> encode_command_batches(const std::vector<PackedCommand>& commands);

/// Returns no command unless `payload` is a whole number of them.
std::vector<PackedCommand> parse_command_batch(std::string_view payload);

/// A bridge's request for the sample clock. The plant returns it with its own `grid_ns`.
struct ClockExchange {
  BootId boot_id;
  std::int64_t request_monotonic_ns;
  std::int64_t grid_ns;  ///< The sender's sample clock, or 0 if it has none.
};

}  // namespace zomara
