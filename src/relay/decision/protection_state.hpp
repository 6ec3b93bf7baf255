#pragma once

#include "relay/decision/backup_trip.hpp"
#include "relay/decision/disturbance_tracker.hpp"
#include "relay/decision/protection.hpp"
#include "relay/supervision/sample_supervisor.hpp"

namespace zomara {

/// The load of a fault budget of feeders of twice the mean size, as a share of all load.
inline constexpr double max_failed_share = 0.2;

/// A decision to shed `mw` of the table.
struct ShedStep {
  double mw = 0;
  wire::TripRule rule = wire::RULE_TOP_UP;
  SampleIndex onset_index = 0;
  std::optional<std::uint32_t> unit;
};

/// What the parts of `Protection` share: the relay's trace, its tables and its breakers.
struct ProtectionState {
  explicit ProtectionState(const ProtectionSettings& relay_settings);

  /// Whether a round or the relay itself has shed within the length of an incident.
  bool has_incident() const;

  bool is_armed(Now now) const;

  /// `step.mw`, or less if that is far beyond what the relay's own frequency shows. A trace with a
  /// gap shows nothing, and limits nothing.
  double limit_step_mw(const ShedStep& step) const;

  /// Opens the relay's own breaker, unless it is open, unsheddable or was just commanded.
  void command_trip(Now now, const ArmedPosition& position, const ShedStep& step,
                    ProtectionOutput& output);

  /// Adds the relay's own `step` to the amount, and opens each breaker that the latched table puts
  /// within the sum.
  void apply_step(Now now, ShedStep step, ProtectionOutput& output);

  ProtectionSettings settings;
  ShedSchedule schedule;
  DisturbanceTracker disturbances;
  TableLatch tables;
  TripControl control;
  BackupTrip backup;

  SampleQuality quality = SampleQuality::blocked;
  SampleIndex sample_index = 0;
  /// The newest sample after a pause of the relay.
  SampleIndex resumption_index = to_sample_index(distant_past);
  /// The newest sample at which the relay had no armed row.
  SampleIndex disarmed_index = to_sample_index(distant_past);
};

/// Records `step` as the reason of each backup trip of `output`.
void describe_backup_decisions(const ShedStep& step, ProtectionOutput& output);

}  // namespace zomara
