#pragma once

#include <vector>

#include "common/core/grid.hpp"
#include "common/protocol/telemetry.pb.h"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

enum class UnitBreaker : std::uint8_t { unknown, closed, open };

/// The position of each unit's breaker, by its meter. It is the signal of a trip that does not
/// depend on the bus voltages.
class UnitBreakers {
 public:
  explicit UnitBreakers(std::size_t unit_count) : readings_(unit_count) {}

  /// `reading` is valid. A meter that repeats its output, or has none, shows no closed breaker.
  void add_reading(UnitId unit, const wire::MeterReading& reading);

  /// The newest position, or unknown if it was read before sample `first`.
  UnitBreaker get_position(std::size_t unit, SampleIndex first) const {
    return readings_[unit].index < first ? UnitBreaker::unknown : readings_[unit].position;
  }

 private:
  struct Reading {
    SampleIndex index = to_sample_index(distant_past);
    UnitBreaker position = UnitBreaker::unknown;
  };

  std::vector<Reading> readings_;  ///< By unit.
};

}  // namespace zomara
