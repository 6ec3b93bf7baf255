#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/protocol/telemetry.pb.h"
#include "coordinator/node/alarms.hpp"

namespace zomara {

/// Whether concentrators may command `unit`: it has `armed_for`, and no operator or shadow mode
/// has disarmed it.
bool is_unit_armed(const Grid& grid, const SystemOptions& options, const stored::Settings& settings,
                   UnitId unit);

/// What the meter of a unit with `armed_for` has shown in one second.
struct ControlState {
  GridTime time;  ///< The start of that second.
  bool is_online = false;
  double output_mw = 0;
  double offset_mw = 0;     ///< As commanded.
  double delivered_mw = 0;  ///< The change of output since the offset was last 0.
  bool has_trip_command = false;
  std::optional<double> energy_mwh;
  double headroom_mw = 0;  ///< Of a battery that is online and has `armed_for = relief`.
};

/// Follows the units that have `armed_for`, for tables, operators and incidents.
class ControlMonitor {
 public:
  /// `grid` must outlive this object.
  explicit ControlMonitor(const Grid& grid) : grid_(&grid) {}

  /// `summary` has been validated.
  void add_summary(const wire::MeterSummary& summary);

  /// Returns nothing if the unit's meter is silent.
  std::optional<ControlState> find_state(GridTime now, UnitId unit) const;

  /// Sets `armed_units` and `battery_mw`.
  void set_header_fields(GridTime now, const SystemOptions& options,
                         const stored::Settings& settings, wire::TableHeader& header) const;

  /// The newest second of each unit, with a command or not.
  std::vector<stored::UnitAction> list_actions() const;

  /// Adds `unit_commanded`.
  void add_alarms(GridTime now, std::vector<Alarm>& alarms) const;

 private:
  struct Record {
    ControlState state;
    std::optional<double> base_mw;
  };

  const Grid* grid_;
  std::map<UnitId, Record> records_;
};

}  // namespace zomara
