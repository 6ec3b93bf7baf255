#pragma once

#include <optional>

#include "coordinator/api/json.hpp"
#include "coordinator/iec104/points.hpp"

namespace zomara::iec104 {

/// Collects one connection's writes of single values into scans of every unit. A status lasts as
/// long as the connection, and an output is used once, so a frozen master makes telemetry stale.
class TelemetryScan {
 public:
  /// A complete scan is posted after this long without a write, so it is one cycle of the master.
  static constexpr Duration idle_duration = 100ms;
  /// For a master that writes without a pause.
  static constexpr Duration max_delay = 1s;

  /// `grid` must outlive the scan.
  explicit TelemetryScan(const Grid& grid) : grid_(&grid), units_(grid.units.size()) {}

  /// `point` is a unit's status or output.
  void set_value(Now now, const Point& point, const Request& request);

  /// Returns the units' part of a POST to /api/v1/telemetry, if one is due.
  std::optional<api::Json> take_body(Now now);

 private:
  struct Output {
    float mw = 0;
    GridTime time;
    bool has_time_tag = false;
  };

  struct UnitValues {
    std::optional<bool> is_online;
    std::optional<Output> output;
  };

  const Grid* grid_;
  std::vector<UnitValues> units_;
  MonotonicTime write_time_;
  std::optional<MonotonicTime> completion_time_;
};

}  // namespace zomara::iec104
