#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/protocol/telemetry.pb.h"
#include "coordinator/node/alarms.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {

enum class MeterHealth : std::uint8_t {
  unknown,     ///< This coordinator has only just begun to listen, or hears no concentrator.
  unverified,  ///< Telemetry is stale, or the meter has not been heard for long enough.
  healthy,
  silent,
  frozen,
  wrong_status,
  wrong_output,
};

std::string_view to_string(MeterHealth health);

/// Compares each unit's meter with its telemetry. The result serves only alarms and metrics.
class MeterMonitor {
 public:
  /// `grid` must outlive this object.
  explicit MeterMonitor(const Grid& grid) : grid_(&grid) {}

  /// Sets the units that have a meter. Until then, these are the units whose meters are heard.
  void set_units(GridTime now, const std::vector<UnitId>& units);

  /// Returns false if `summary` is invalid.
  bool add_summary(GridTime now, const wire::MeterSummary& summary);

  /// Call periodically. A scan is compared once the summary of its interval has had time to arrive.
  void follow_telemetry(GridTime now, const UnitTracker& telemetry);

  std::map<UnitId, MeterHealth> list_health(GridTime now, bool hears_concentrators) const;

 private:
  struct History {
    GridTime start_time;
    std::map<std::int64_t, wire::MeterRange> ranges;  ///< By interval index.
  };

  static std::optional<wire::MeterRange> merge_since(const History& history, GridTime time);
  MeterHealth evaluate_health(GridTime now, UnitId unit) const;

  const Grid* grid_;
  bool has_unit_list_ = false;
  std::map<UnitId, History> histories_;
  UnitState scan_;  ///< Empty while telemetry is stale.
  UnitState next_scan_;
};

/// Returns true if the committed alarm `id` is active for `subject`, one of `Alarm::nodes`.
using CommittedAlarmTest = std::function<bool(const std::string& id, const std::string& subject)>;

/// Adds `meter_silent` and `meter_disagrees`. A meter that cannot be judged keeps its alarm.
void add_meter_alarms(const Grid& grid, const std::map<UnitId, MeterHealth>& health_by_unit,
                      const CommittedAlarmTest& is_committed, std::vector<Alarm>& alarms);

}  // namespace zomara
