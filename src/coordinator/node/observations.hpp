#pragma once

#include <optional>

#include "common/protocol/telemetry_parts.hpp"
#include "coordinator/inertia/trip_recorder.hpp"
#include "coordinator/node/alarm_monitor.hpp"
#include "coordinator/node/bus_monitor.hpp"
#include "coordinator/node/control_monitor.hpp"
#include "coordinator/node/coverage_monitor.hpp"
#include "coordinator/node/device_monitor.hpp"
#include "coordinator/node/driver.hpp"
#include "coordinator/node/frequency_monitor.hpp"
#include "coordinator/node/incident_recorder.hpp"
#include "coordinator/node/log_queue.hpp"
#include "coordinator/node/meter_monitor.hpp"
#include "coordinator/node/model_library.hpp"
#include "coordinator/node/server_monitor.hpp"
#include "coordinator/node/shadow_trip_queue.hpp"
#include "coordinator/node/unit_start_monitor.hpp"
#include "coordinator/state/replica.hpp"
#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"
#include "coordinator/tables/fleet_state.hpp"
#include "coordinator/tables/line_status.hpp"
#include "coordinator/tables/load_validator.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {

struct CoordinatorCounters {
  std::uint64_t invalid_messages = 0;
  std::uint64_t tables_committed = 0;
  std::uint64_t commands_dropped = 0;
};

/// What every coordinator maintains, leader or not, so that any of them can serve reads and can
/// take over at once.
struct Observations {
  explicit Observations(CoordinatorConfig coordinator_config);

  // These return false for an invalid message.
  bool add_trace(GridTime now, NodeId concentrator, const wire::FrequencyTrace& trace);
  bool add_telemetry(GridTime now, const wire::UnitTelemetry& telemetry);
  bool add_telemetry_part(GridTime now, const wire::UnitTelemetry& part);
  bool add_meter_summary(GridTime now, const wire::MeterSummary& summary);
  bool add_log_record(GridTime now, const wire::LogRecord& record);
  bool add_shadow_trip(GridTime now, const wire::LogRecord& record);

  /// Returns the load that relays measure. While a quarter of the tabled load has no measurement
  /// yet, as after a restart, it includes that.
  double estimate_load_mw(GridTime now) const;

  /// `add_telemetry` ignores such a scan.
  bool contradicts_load(GridTime now, const wire::UnitTelemetry& telemetry) const {
    return units.contradicts_load(now, telemetry, estimate_load_mw(now), !replica.is_loaded());
  }

  /// Call after each store response.
  void follow_store(GridTime now, std::vector<std::string>& log_lines);
  void advance_time(Now now, CoordinatorOutput& output);
  /// Call before a table is planned from `fleet`.
  void validate_loads(GridTime now);

  /// A node that cannot plan a correct table must not lead.
  bool is_eligible(GridTime now) const;
  /// False if this node hears a minority of the concentrators, or if most relays miss tables
  /// that the concentrators miss too.
  bool are_relays_served(GridTime now) const;

  /// A moved coordinator has a new key. A relay that awaits its update accepts only the others.
  bool is_leader_key_rejected(GridTime now) const;
  std::map<UnitId, MeterHealth> list_meter_health(GridTime now) const {
    return meters.list_health(now, fleet.is_current(now));
  }
  const CommittedState& get_state() const { return replica.get_state(); }
  const std::string& get_storage_error() const;
  IslandMap get_islands(GridTime now) const;
  SwitchingContext make_switching_context(GridTime now) const;
  /// Empty before the first table.
  std::optional<CoverageInputs> find_coverage_inputs(GridTime now) const;

  CoordinatorConfig config;
  Replica replica;
  wire::SwitchingState switching;  ///< `get_state().switching`, parsed.
  FleetState fleet;
  LogQueue log_queue;
  LogQueue closing_queue;
  ShadowTripQueue shadow_trips;
  DeviceMonitor devices;
  UnitTracker units;
  MeterMonitor meters{*config.grid};
  ControlMonitor controls{*config.grid};
  LineIndexes open_lines;  ///< In the newest telemetry that this node has received.
  GridTime open_lines_time;
  FrequencyMonitor frequency;
  BusMonitor buses{config.grid->buses.size(), config.server_counts.concentrator_count};
  ModelLibrary models;
  CoverageMonitor coverage;
  IncidentRecorder incidents;
  TripRecorder trips;
  std::optional<TripMeasurement> trip_measurement;          ///< The newest.
  std::optional<stored::WebhookProgress> webhook_progress;  ///< For the next write.
  /// The highest `StoreMirror::get_lost_version` that another coordinator has reported.
  std::uint64_t peer_lost_version = 0;
  ServerMonitor servers;
  AlarmMonitor alarms;
  CoordinatorCounters counters;

 private:
  void parse_switching();
  void follow_tables(std::vector<ModelJob>& jobs);
  void follow_islands(GridTime now);

  TelemetryAssembler telemetry_assembler_;
  UnitStartMonitor unit_starts_;
  LoadValidator load_validator_;
  GridTime load_validation_time_;
  GridTime division_time_;  ///< When the grid was last seen divided.
  std::uint64_t modelled_version_ = 0;
  std::string switching_bytes_;
  std::vector<GridTime> request_times_;  ///< Those with which `switching_bytes_` was parsed.
  std::string switching_error_;
  std::string logged_error_;
  bool has_read_tables_ = false;
  std::uint32_t logged_trip_count_ = 0;
};

}  // namespace zomara
