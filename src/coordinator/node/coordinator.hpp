#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/node/alarms.hpp"
#include "coordinator/node/command.hpp"
#include "coordinator/node/coverage_monitor.hpp"
#include "coordinator/node/device_monitor.hpp"
#include "coordinator/node/driver.hpp"
#include "coordinator/node/frequency_monitor.hpp"
#include "coordinator/node/last_known_positions.hpp"
#include "coordinator/node/meter_monitor.hpp"
#include "coordinator/state/committed_state.hpp"
#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {

class ControlMonitor;

class ServerMonitor;

struct CoordinatorStatus {
  bool is_leader = false;
  std::optional<std::uint32_t> leader_index;  ///< Empty if no leader has written lately.
  std::uint64_t term = 0;
  /// The committed state equalled the store's within the last 1.5 s. If false, it is old or
  /// partial, and a log or audit trail read from it may lack entries.
  bool is_synchronized = false;
  /// False while it reads the store from the oldest record on, as after a restart.
  bool is_loaded = false;
  /// Why the store's content cannot be used: another format version, other grid files or damage.
  std::string storage_error;
  MonotonicTime synchronized_time;  ///< The committed state includes every earlier write.
};

/// The logic of one coordinator, without I/O. The leader plans tables, appends to the event log and
/// executes operator commands. Every coordinator follows the fleet and the store, and serves reads.
class Coordinator {
 public:
  static constexpr Duration timer_period = 20ms;

  explicit Coordinator(CoordinatorConfig config);
  ~Coordinator();

  void handle_timer(Now now, CoordinatorOutput& output);
  void handle_message(Now now, NodeId sender, const wire::Message& message,
                      CoordinatorOutput& output);
  /// Takes telemetry from SCADA and forwards it to the other coordinators. Returns the reason if it
  /// refuses it.
  std::optional<std::string> handle_telemetry(Now now, const wire::UnitTelemetry& telemetry,
                                              CoordinatorOutput& output);
  /// Returns the open lines of the newest telemetry, unless this coordinator has missed that.
  std::optional<std::vector<std::uint32_t>> find_received_open_lines(GridTime now) const;
  void handle_store_response(Now now, const StoreResponse& response, CoordinatorOutput& output);
  void handle_models(Now now, std::shared_ptr<const ModelSet> models, CoordinatorOutput& output);
  void handle_trip_measurement(TripMeasurement measurement, CoordinatorOutput& output);
  /// Optional: the driver passes each job to `run_coverage_job`, and the result to
  /// `handle_coverage`. Without that, no contingency is known to be covered.
  std::optional<CoverageJob> take_coverage_job(Now now);
  void handle_coverage(std::shared_ptr<const CoverageResults> results);
  void handle_command(Now now, OperatorCommand command, CoordinatorOutput& output);
  /// Optional: the driver has evidence that the process of coordinator `index` has exited.
  void handle_peer_exit(Now now, std::uint32_t index, CoordinatorOutput& output);
  /// Optional: the driver reports the liveness of processes here, for alarms.
  ServerMonitor& get_server_monitor();
  /// Optional: the driver lists the units whose meters must report.
  void set_metered_units(GridTime now, const std::vector<UnitId>& units);
  /// Optional: `master` has acknowledged the events of every write up to `write_time`.
  void advance_event_cursor(const std::string& master, GridTime write_time,
                            CoordinatorOutput& output);
  /// Optional: this coordinator's next write as the leader includes `progress`.
  void propose_webhook_progress(stored::WebhookProgress progress);

  const CoordinatorConfig& get_config() const;
  CoordinatorStatus get_status(Now now) const;
  /// Tables, the event log, settings, the audit trail, incidents and load history.
  const CommittedState& get_state() const;
  /// When the newest write of `get_state` was submitted. Empty while a write is partly read.
  std::optional<GridTime> find_write_time() const;
  /// The committed time of `advance_event_cursor`.
  std::optional<GridTime> find_event_cursor(const std::string& master) const;
  const FleetState& get_fleet() const;
  const DeviceMonitor& get_devices() const;
  const ControlMonitor& get_control_monitor() const;
  const FrequencyMonitor& get_frequency_monitor() const;
  const wire::SwitchingState& get_switching_state() const;
  IslandMap get_islands(Now now) const;
  SwitchingContext make_switching_context(Now now) const;

  /// The newest table in the order that is active now. Empty before the first table.
  Ranking get_current_ranking(Now now) const;
  /// Empty before the first table.
  std::optional<CoverageInputs> find_coverage_inputs(Now now) const;
  const CoverageMonitor& get_coverage_monitor() const;
  std::vector<UnitCoverage> get_coverage(Now now) const;
  /// The active alarms: unacknowledged first, then by severity.
  std::vector<Alarm> get_alarms() const;
  /// Also the alarms that cleared and are unacknowledged, in the same order.
  std::vector<Alarm> get_latched_alarms() const;
  std::map<UnitId, MeterHealth> get_meter_health(Now now) const;
  std::vector<LastKnownPosition> get_last_known_positions() const;
  /// The samples from `begin`, of at most the last 120 s. A missing sample is NaN.
  wire::FrequencyTrace get_frequency_trace(GridTime begin) const;
  /// Counts since this process started, for metrics.
  std::map<std::string, std::uint64_t> get_counters() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
