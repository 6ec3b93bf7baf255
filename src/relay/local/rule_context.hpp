#pragma once

#include "common/protocol/table.pb.h"
#include "model/signatures/cut_off_contract.hpp"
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
  /// The sample is blocked by an undervoltage that has outlasted any fault, at a low frequency.
  bool has_voltage_collapse = false;
};

/// What a rule concludes. Only `LocalDecision` applies it.
struct RuleResult {
  LocalRule rule = LocalRule::top_up;
  double position_mw = 0;  ///< The position never falls, so a lower one is no step.
  bool has_missed_shed = false;
  std::optional<LocalLoss> loss;  ///< It replaces the incident's last loss.
  bool has_sized_candidate = false;
  std::optional<double> exact_position_mw;  ///< As in `LocalLoss`.
};

/// Each check measures the remainder over this time, which is more than the slowest swing's period.
inline constexpr int check_count = CutOffContract::first_check_count;

/// Frequency that stays below the steady band for this long is no swing, and no fleet has acted.
inline constexpr int low_timeout_count = count_samples(3s);

/// The logarithm of the odds of a loss from which a relay opens while frequency still falls.
inline constexpr double lasting_evidence = 3;

/// A conclusion that cannot be undone needs this probability.
inline constexpr double min_certainty = 0.9;

/// A smaller share of a loss is further from the edge of the tolerance than a step's own error.
inline constexpr double min_step_share = 0.035;

/// From the middle of a level's samples until the breakers have opened.
inline constexpr double lead_s = 0.1;

/// The whole amount allows for this share of the failed relays, so it is in tolerance with none.
inline constexpr double replaced_share = 0.65;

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
  /// An earlier incident has shown that no fleet works, and no message has arrived since.
  bool is_network_down = false;
  std::function<LossPrior(SampleIndex)> make_prior;  ///< Takes an onset.

  double get_standalone_mw() const { return schedule.get_standalone_mw(header.load_mw()); }

  /// The first sample that the openings of the newest step no longer disturb.
  SampleIndex get_settled_index() const { return step_index + schedule.get_settling_count(); }

  double get_feeder_mw() const { return header.load_mw() / std::max(header.feeder_count(), 1U); }

  /// The load that is still connected if every relay has this one's position.
  double get_closed_mw() const {
    return std::max(0.0, incident.model.get_load_mw() - (1 - failed_share) * incident.position_mw);
  }

  /// Whether the relay has missed samples near or after `onset`. A fleet has then replaced it.
  bool was_paused_since(SampleIndex onset) const {
    return bus.get_resumption_index() > onset - ShedSchedule::max_fault_count;
  }

  double measure_imbalance_mw(SampleIndex first, SampleIndex last) const {
    return bus.measure_imbalance_mw(incident.model, first, last);
  }
};

}  // namespace zomara
