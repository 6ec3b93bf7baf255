#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "common/core/grid.hpp"

namespace zomara {

enum class UnitStatus : std::uint8_t {
  missing,  ///< The source has no sample, and the process bus delivers none.
  unknown,  ///< The position of the unit's breaker is invalid or stale.
  offline,
  online,
};

/// What one unit's meter measures at one sample instant. An invalid or stale value is NaN.
struct UnitSample {
  UnitStatus status = UnitStatus::missing;
  float output_mw = std::numeric_limits<float>::quiet_NaN();
  float output_mvar = std::numeric_limits<float>::quiet_NaN();
  // Of a unit that is armed. See `wire::MeterReading`.
  float offset_mw = 0;
  float energy_mwh = std::numeric_limits<float>::quiet_NaN();
  bool has_trip_command = false;
  /// Only a gateway sets it, to supervise commands. The process bus omits it.
  float frequency_hz = std::numeric_limits<float>::quiet_NaN();
};

/// The largest MW or Mvar that a working meter reads. A machine feeds a fault with its rating
/// divided by its subtransient reactance, which is at least 0.1 pu.
inline double get_max_terminal_mva(const Unit& unit) {
  constexpr double min_subtransient_pu = 0.1;
  return std::max(unit.rating_mva, unit.max_mw) / min_subtransient_pu;
}

}  // namespace zomara
