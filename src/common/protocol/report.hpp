#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "common/core/ids.hpp"
#include "common/core/process_bus.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Returns how many times a breaker has opened or closed. It never decreases.
constexpr std::uint32_t count_movements(const BreakerState& breaker) {
  return 2 * breaker.operation_count - (breaker.is_open ? 1 : 0);
}

/// The longest that a relay holds its load through a disturbance: a line fault with backup
/// clearing. A held load ages the whole table, which must last 25 of its 28 s.
inline constexpr Duration max_load_age = 1s;

/// The table age of a relay that has no table, and reports a version that it saved before a
/// restart.
inline constexpr std::uint32_t saved_table_age_ms = UINT32_MAX;

/// What a relay would do on a round that includes it.
enum class Readiness : std::uint8_t {
  unable,     ///< It is open, disarmed or without a table, or its breaker is stuck.
  ready,      ///< It would open.
  connected,  ///< It would open, and is receiving summaries.
  opening,    ///< It has commanded its breaker.
  switched    ///< An operator's order has opened its breaker, or is opening it.
};

/// For the shed decision only. These positions are not synced, so they never reach a view or the
/// log.
struct ProtectionStatus {
  std::uint64_t open_breakers = 0;  ///< Bit i is breaker i of the substation.
  Readiness readiness = Readiness::unable;
  bool is_sample_valid = false;
  /// The closed, armed breakers that the relay would trip on a round that covers them. Without
  /// `SystemOptions::backup_trip`, this and the next mask have the relay's own bit at most.
  std::uint64_t operable_breakers = 0;
  /// The breakers that the relay has commanded, and that may still open. None is also operable.
  std::uint64_t commanded_breakers = 0;
  bool is_connected = false;  ///< It is receiving summaries, whatever its own breaker's state.

  bool operator==(const ProtectionStatus&) const = default;
};

/// What a relay sends at each sample. A report replaces every earlier one, so any may be lost.
struct Report {
  GridTime sample_time;
  BootId boot_id{};
  MonotonicTime monotonic_time;  ///< `sample_time` on the relay's own clock.
  TableVersion table_version{};
  FeederId feeder{};
  std::uint32_t table_age_ms = 0;
  float frequency_hz = 0;
  float voltage_pu = 0;
  /// Filtered, at nominal voltage and frequency. It keeps its last value while the breaker is open,
  /// and is 0 if the relay has not seen the breaker closed since it started, or cannot measure it.
  float load_mw = 0;
  float sampled_load_mw = 0;  ///< Not filtered. It equals `load_mw` while the breaker is open.
  /// The relay's own breaker. Empty while one of its openings is not yet on the relay's disk.
  std::optional<BreakerState> breaker;
  /// The sum of `count_movements` over the substation's breakers, modulo 2^16, once all their
  /// openings are synced. An unchanged sum is a new reading of every breaker.
  std::optional<std::uint16_t> movement_count;
  /// How long frequency has stayed in the steady band at this relay. It saturates.
  std::uint16_t steady_ms = 0;
  bool is_adaptive = false;  ///< The relay holds a fresh table and its response model.
  std::uint8_t alarms = 0;   ///< Bits of `wire::RelayAlarm`.
  /// How long `load_mw` has been held through a disturbance, or the breaker has been open. It is
  /// above `max_load_age` until a relay that started in a disturbance has seen a steady grid.
  std::uint16_t load_age_ms = 0;

  ProtectionStatus protection;

  bool operator==(const Report&) const = default;
};

inline constexpr std::size_t encoded_report_size = 94;
using EncodedReport = std::array<char, encoded_report_size>;

EncodedReport encode_report(const Report& report);

/// The format of release 0.2.0, whose concentrators accept no other. It omits `operable_breakers`
/// and `commanded_breakers`, and `is_connected` unless `readiness` shows it.
using BasicEncodedReport = std::array<char, encoded_report_size - 2 * sizeof(std::uint64_t)>;

BasicEncodedReport encode_basic_report(const Report& report);

/// Takes either format. Returns nothing for a wrong size, an unknown format version or an unknown
/// flag.
std::optional<Report> decode_report(std::string_view bytes);

}  // namespace zomara
