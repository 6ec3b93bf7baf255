#pragma once

#include "common/protocol/table.pb.h"
#include "relay/local/local_incident.hpp"
#include "relay/local/loss_tracker.hpp"

namespace zomara {

struct LocalInputs {
  /// The bus may have lost its supply, so frequency alone opens nothing.
  bool is_voltage_decaying = false;
  double opened_mw = 0;   ///< What recent tables show as opened. It does not return by itself.
  double load_ratio = 1;  ///< The load of the neighbouring ranks over their tabled load.
  /// The newest opening of a breaker of the substation.
  SampleIndex opening_index = to_sample_index(distant_past);
};

/// What a rule concludes. Only `LocalDecision` applies it.
struct RuleResult {
  LocalRule rule = LocalRule::top_up;
  double position_mw = 0;  ///< The position never falls, so a lower one is no step.
  bool has_missed_shed = false;
  std::optional<LocalLoss> loss;  ///< It replaces the incident's last loss.
};

/// Each check measures the remainder over this time, which is more than the slowest swing's period.
inline constexpr int check_count = count_samples(2100ms);

/// Frequency that stays below the steady band for this long is no swing, and no fleet has acted.
inline constexpr int low_timeout_count = count_samples(3s);

/// The logarithm of the odds of a loss from which a relay opens while frequency still falls.
inline constexpr double lasting_evidence = 3;

/// A conclusion that cannot be undone needs this probability.
inline constexpr double min_certainty = 0.9;

/// An imbalance within this share of the load is switching or the wander of demand.
inline constexpr double wander_share = 0.01;

/// One bus's RoCoF can exceed the grid's by a third, and a top-up opens a random sample of feeders,
/// so each sheds this share of its measurement.
inline constexpr double measured_share = 0.75;

/// Voltage relief and swings can hide all but this share of the fall that a loss should cause.
inline constexpr double min_fall_share = 0.2;

/// One bus can lead the grid's frequency by a quarter of its fall, so it outwaits a hold that far.
inline constexpr double critical_fall_ratio = 1.25;

/// From the middle of a level's samples until the breakers have opened.
inline constexpr double lead_s = 0.1;

/// All that a rule may read.
struct RuleContext {
  const BusMonitor& bus;
  const ShedSchedule& schedule;
  const wire::TableHeader& header;
  const LocalInputs& inputs;
  const LocalIncident& incident;
  const std::optional<LossCandidate>& candidate;
  SampleIndex now = 0;
  SampleIndex step_index = 0;  ///< The relay's newest step, in any incident.
  double failed_share = 0;  ///< Of the tabled load, what may stay closed because its relay failed.

  double get_standalone_mw() const { return schedule.get_standalone_mw(header.load_mw()); }

  double measure_imbalance_mw(SampleIndex first, SampleIndex last) const {
    return bus.measure_imbalance_mw(incident.model, first, last);
  }
};

}  // namespace zomara
