#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/node/frequency_monitor.hpp"
#include "coordinator/state/store_mirror.hpp"
#include "coordinator/switching/island_map.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {

/// Extracts incidents from the frequency trace. A frequency excursion, an automatic opening or the
/// loss of a loaded unit starts or extends one, and it ends 10 s after the last of these triggers.
class IncidentRecorder {
 public:
  /// The arguments must outlive the recorder.
  IncidentRecorder(const FrequencyMonitor& frequency, const UnitTracker& units,
                   const CommittedState& state)
      : frequency_(frequency), units_(units), state_(state) {}

  /// Call it only once the committed state has been loaded.
  void advance_time(GridTime now);

  /// The part of `advance_time` that needs no store. Do not call it while tables are being loaded,
  /// because their unit states are old.
  void follow_measurements(GridTime now);

  /// Records what a unit's meter has shown in one second. A new command starts an incident.
  void add_unit_action(GridTime now, const stored::UnitAction& action);

  /// Records the present islands in the incident that is in progress, if there is one.
  void add_islands(GridTime now, const IslandMap& map);

  /// For the leader: adds the oldest incident that the store lacks. One that is in progress is
  /// written repeatedly, so that it survives the loss of every coordinator.
  void prepare_write(GridTime now, WriteBatch& batch);

  /// Returns the incident in progress, without its trace.
  const std::optional<stored::Incident>& get_current_incident() const { return current_; }

  /// Returns the incidents that are in progress or that the store lacks, newest first.
  std::vector<const stored::Incident*> list_unfinished_incidents() const;

 private:
  std::int64_t get_committed_end_ns() const;
  bool is_misdated_incident(const stored::Incident& incident) const;
  void add_trigger(GridTime now, GridTime time);
  void add_openings(GridTime now);
  const UnitState& find_scan_before_trip(std::size_t unit) const;
  void add_unit_losses(GridTime now, const UnitState& units);
  void add_losses_before_start(GridTime now);
  void finish_incident();
  void add_retained_samples(stored::Incident& incident) const;
  stored::Incident complete_record(stored::Incident incident) const;
  bool is_uncommitted(const stored::Incident& incident) const;
  std::optional<stored::Incident> find_uncommitted() const;

  const FrequencyMonitor& frequency_;
  const UnitTracker& units_;
  const CommittedState& state_;
  std::optional<stored::Incident> current_;  ///< Its `onset_ns` is its first trigger.
  GridTime change_time_;                     ///< When a trigger last extended `current_`.
  std::deque<stored::Incident> finished_;
  std::map<std::uint32_t, stored::UnitAction> unit_actions_;  ///< The newest of each unit.
  bool has_read_table_ = false;
  UnitState first_units_;
  UnitState previous_units_;
  std::deque<UnitState> earlier_scans_;  ///< Those before `previous_units_`, newest first.
  std::size_t next_log_index_ = 0;
  GridTime next_write_time_;
  GridTime now_;
};

}  // namespace zomara
