#pragma once

#include <span>
#include <vector>

#include "common/protocol/meter_reading.hpp"
#include "common/protocol/outbox.hpp"
#include "concentrator/reports/interval_timer.hpp"

namespace zomara {

/// Summarizes the meters' readings for the coordinators, which compare them with unit telemetry.
class MeterStatistics {
 public:
  explicit MeterStatistics(std::size_t unit_count) : ranges_(unit_count) {}

  /// `reading` is valid. Only its newest sample counts, and only if that has both values.
  void add_reading(UnitId unit, const wire::MeterReading& reading);

  /// Sends the `wire::MeterSummary` of the previous interval once the next has begun.
  void send_summary(GridTime now, std::span<const NodeId> coordinators, Outbox& outbox);

 private:
  IntervalTimer timer_{meter_summary_period};
  std::vector<wire::MeterRange> ranges_;  ///< By unit.
};

}  // namespace zomara
