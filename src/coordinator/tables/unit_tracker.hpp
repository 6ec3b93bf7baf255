#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "common/protocol/table.pb.h"
#include "common/protocol/telemetry.pb.h"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// Restore needs 30 s without an incident, so telemetry of this age still follows the last one.
inline constexpr Duration max_telemetry_age = 30s;

/// An older scan says nothing about the next.
inline constexpr Duration max_scan_timeout = 2min;

/// Every unit's status and output at `measured_time`.
struct UnitState {
  GridTime measured_time;
  std::vector<bool> online_units;  ///< By unit. It is empty before the first telemetry.
  std::vector<double> output_mw;
  bool is_undated = false;  ///< `measured_time` is the scan's arrival.

  bool is_online(std::size_t unit) const {
    return unit < online_units.size() && online_units[unit];
  }
  double sum_outputs_mw() const;
  /// Telemetry cannot confirm or contradict a smaller change of that sum.
  double compute_resolution_mw() const;
};

UnitState read_unit_state(const stored::TableRows& table);

/// Bit i is set if entry i of `list_tabled_units` is online.
std::uint64_t encode_online_units(const Grid& grid, const UnitState& units);

/// Sets the unit, inertia and reserve fields of `table`.
void set_unit_fields(const Grid& grid, const SystemOptions& options, const UnitState& units,
                     const stored::Inertia& inertia, stored::TableRows& table);

/// Removes noise from unit telemetry without adding lag. The result keeps the telemetry's own
/// time, so that each relay can allow for its age at the onset.
class UnitTracker {
 public:
  explicit UnitTracker(const Grid& grid) : grid_(&grid) {}

  /// Returns false if `telemetry` is invalid. One that is not the newest is ignored.
  bool add_telemetry(GridTime now, const wire::UnitTelemetry& telemetry);

  /// Whether `telemetry` shows too little generation for the `load_mw` that relays measure at
  /// `now`, as the default values of a restarting source do. After a true loss, the load falls too.
  /// If `awaits_history`, a first scan is judged as if every source were metered.
  bool contradicts_load(GridTime now, const wire::UnitTelemetry& telemetry, double load_mw,
                        bool awaits_history = false) const;

  /// Call with the measured load after each scan that has become the state.
  void record_load(double load_mw);

  /// Takes the units of `table` if they are newer, so a restarted node needs no telemetry to lead.
  void adopt_table(const stored::TableRows& table);

  /// Call once, before `adopt_table`, with the first `tables` that a node reads. They supply the
  /// history for `contradicts_load`. Earlier scans are discarded if the newest contradicts it.
  void adopt_history(GridTime now, const std::deque<stored::TableRows>& tables, double load_mw);

  const UnitState& get_state() const { return state_; }
  /// Returns the age up to which the state is current. It follows the scans' period and delay.
  Duration get_max_age() const { return std::min(get_scan_timeout(), max_telemetry_age); }
  bool is_current(GridTime now) const { return now - get_scan_time() <= get_max_age(); }
  /// Unlike `!is_current`, this is false for scans that are regular but too slow.
  bool has_stopped(GridTime now) const { return now - get_scan_time() > get_scan_timeout(); }

 private:
  struct Outage {
    double previous_mw = 0;
    GridTime confirmed_time;  ///< Of the newest scan that shows the unit offline.
  };

  bool precedes_outage(const wire::UnitTelemetry& telemetry) const;
  GridTime get_scan_time() const { return std::max(state_.measured_time, awaiting_time_); }
  bool awaits_status(const wire::UnitTelemetry& telemetry);
  void update_outages(const wire::UnitTelemetry& telemetry);
  void record_arrival(GridTime now);
  Duration get_scan_timeout() const;
  double filter_output_mw(int unit) const;

  const Grid* grid_;
  std::deque<wire::UnitTelemetry> samples_;  ///< Newest first.
  UnitState state_;
  std::map<int, Outage> outages_;            ///< By unit, for those that a scan has shown to stop.
  std::map<int, GridTime> unloading_times_;  ///< By unit, of the first scan that awaits its status.
  GridTime awaiting_time_;           ///< Of the newest scan that was ignored for that reason.
  std::deque<double> unmetered_mw_;  ///< The load less the outputs, at each recent scan.
  /// The age of each recent scan when the next arrived: the scan period plus the delay.
  std::deque<Duration> replacement_ages_;
};

}  // namespace zomara
