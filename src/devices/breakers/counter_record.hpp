#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/core/time.hpp"

namespace zomara {

/// Relates a device's counter to the operation count.
struct CounterBaseline {
  std::uint16_t counter = 0;
  std::uint32_t operation_count = 0;

  bool operator==(const CounterBaseline&) const = default;
};

/// What the host keeps on disk for one breaker.
struct CounterRecord {
  /// See `count_movements`. It is odd while the breaker is open.
  std::uint32_t movement_count = 0;
  std::optional<CounterBaseline> baseline;
  /// Identifies the register of `baseline`, or 0 if that is unknown.
  std::uint32_t counter_id = 0;
  bool is_opening_explained = false;  ///< See `Sample::unexplained_openings`.
  /// Of the newest close pulse, until the breaker moves. Otherwise it is the epoch.
  GridTime close_time;
  /// By `BreakerOperation`: whether its coil may be on.
  std::array<bool, 2> is_coil_on{};
  bool is_unobserved = false;  ///< See `Sample::unobserved_breakers`.
  /// The baseline before the newest reset, preset or uncounted opening. The counter can return to
  /// it.
  std::optional<CounterBaseline> previous_baseline;

  bool operator==(const CounterRecord&) const = default;
};

}  // namespace zomara
