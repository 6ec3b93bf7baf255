#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

struct BreakerState {
  std::uint32_t operation_count = 0;  ///< The breaker's own counter. It counts openings only.
  bool is_open = false;

  bool operator==(const BreakerState&) const = default;
};

/// What one relay measures at one sample instant.
struct Sample {
  GridTime time;
  double frequency_hz = 0;  ///< Averaged over the last 40 ms.
  double voltage_pu = 0;
  double load_mw = 0;
  /// Every breaker of the relay's substation. Valid only during the call that receives it.
  std::span<const BreakerState> breakers;
  /// Bit i is set while a power loss could still roll back the counter of `breakers[i]`.
  std::uint64_t unsaved_counters = 0;
  /// Bit i is set while `breakers[i]` is not a current reading, as when its device is unreachable.
  std::uint64_t unknown_breakers = 0;
  /// Bit i is set if nothing shows that a command caused the newest opening of `breakers[i]`. It
  /// lasts until the next opening, so a relay that misses samples still reads it.
  std::uint64_t unexplained_openings = 0;
  /// Bit i is set if that opening may be over 100 ms older than the first sample that shows it.
  std::uint64_t untimed_openings = 0;
  /// Bit i is set if a trip has stopped the load of `breakers[i]`, which a slow device may still
  /// show as closed. It is for the shed decision, and never for the log.
  std::uint64_t interrupted_breakers = 0;
  /// Bit i is set if `breakers[i]` is open, and may have closed and opened again uncounted, so that
  /// the logged cause may be obsolete. It lasts until the breaker closes.
  std::uint64_t unobserved_breakers = 0;
};

enum class BreakerOperation : std::uint8_t { open, close };

enum class TripMode : std::uint8_t { adaptive, fallback, operator_command };

/// A relay's command to its own breaker. The breaker ignores it if it arrives after `expiry` or if
/// the breaker's counter differs from `operation_count`.
struct BreakerCommand {
  FeederId feeder{};
  BreakerOperation operation = BreakerOperation::open;
  TripMode mode = TripMode::adaptive;
  TableVersion table_version{};
  std::uint32_t operation_count = 0;  ///< The counter as the relay last read it.
  GridTime expiry;
  bool may_close_unobserved = false;  ///< See `Sample::unobserved_breakers`.
};

constexpr std::string_view to_string(BreakerOperation operation) {
  return operation == BreakerOperation::open ? "open" : "close";
}

constexpr std::string_view to_string(TripMode mode) {
  if (mode == TripMode::operator_command) {
    return "operator";
  }
  return mode == TripMode::adaptive ? "adaptive" : "fallback";
}

}  // namespace zomara
