#pragma once

#include "common/protocol/field.pb.h"
#include "relay/decision/protection_state.hpp"
#include "relay/decision/standalone_incident.hpp"
#include "relay/estimation/fall_tracker.hpp"

namespace zomara {

/// The newest sample of each kind.
struct SampleHistory {
  SampleIndex opening_index = to_sample_index(distant_past);  ///< Of a breaker of the substation.
  SampleIndex first_opening_index = opening_index;            ///< Of those in close succession.
  SampleIndex undervoltage_index = opening_index;             ///< A failed input is not one.
  SampleIndex resumption_index = opening_index;               ///< After a pause of the relay.
  /// After a gap, however short, that the concentrators may have had too.
  SampleIndex outage_index = opening_index;
};

struct StandaloneInputs {
  const wire::TableHeader* header = nullptr;
  SampleHistory history;
  double distance_mw = 0;  ///< From the amount so far to the relay's own position.
  bool is_voltage_decaying = false;
  double shed_mw = 0;     ///< The amount since the table.
  double load_ratio = 1;  ///< The feeder's load over its tabled load.
  double opened_mw = 0;   ///< What recent tables show as opened. It does not return by itself.
};

/// Sizes the shed from one relay's trace alone, while no concentrator is heard.
///
/// The relay cannot ask whether it alone is cut off. If the trace shows that others are shedding,
/// it keeps well inside their amount, so that order holds. If nothing is shed when connected relays
/// would have, the network is down, and it sizes the whole amount and tops it up.
class StandaloneScheme {
 public:
  explicit StandaloneScheme(const SystemOptions& options)
      : options_(options), schedule_(options), falls_(schedule_) {}

  /// Call it for each valid sample, while connected too, after `trace` has taken it.
  void read_sample(const Trace& trace, const SampleHistory& history);

  /// Call it after `read_sample` while cut off.
  std::optional<ShedStep> evaluate_rules(LossIdentifier& identifier,
                                         const StandaloneInputs& inputs);

  /// Call it while cut off, if a voltage collapse blocks the newest sample. It sizes the loss from
  /// the samples before the undervoltage.
  std::optional<ShedStep> size_voltage_collapse(LossIdentifier& identifier,
                                                const StandaloneInputs& inputs);

  /// A round of the fleet has added `mw`, and has reached `absent_mw` further in the table. That is
  /// the load of relays that it does not count, which may open. The scheme records its own steps.
  void record_shed(SampleIndex index, double mw, double absent_mw = 0);

  /// The fleet has begun to shed `loss`, whose `mw` is a rough size. Its servers may stop before
  /// they finish.
  void record_fleet_loss(const ShedStep& loss) { fleet_loss_ = loss; }

  /// A concentrator has been heard.
  void record_connection() { was_network_down_ = false; }

  /// The fall of frequency by which working concentrators have issued a round.
  double get_late_fall_hz() const;

 private:
  struct Shed {
    SampleIndex index = 0;
    double mw = 0;
    double absent_mw = 0;
  };

  std::optional<ShedStep> size_identified_loss(LossIdentifier& identifier,
                                               const StandaloneInputs& inputs);
  FallUrgency classify_fall(const Trace& trace, const SampleHistory& history) const;
  std::optional<ShedStep> size_fall(LossIdentifier& identifier, const StandaloneInputs& inputs);
  std::optional<ShedStep> start_incident(const IdentifiedLoss& loss, SwingModel model,
                                         bool is_overdue, LossIdentifier& identifier,
                                         const StandaloneInputs& inputs);
  void adopt_fleet_loss(const LossIdentifier& identifier, const StandaloneInputs& inputs);
  void adopt_imbalance(const LossIdentifier& identifier, const StandaloneInputs& inputs);
  double size_emergency(const LossIdentifier& identifier, const StandaloneInputs& inputs) const;
  double size_recovery(const LossIdentifier& identifier, const StandaloneInputs& inputs);
  SwingModel make_swing_model(const LossIdentifier& identifier, const StandaloneInputs& inputs,
                              SampleIndex onset) const;
  bool is_network_down() const {
    return incident_ ? incident_->is_network_down() : was_network_down_;
  }
  bool has_shed_in_incident() const {
    return incident_ && get_last_shed_index() >= incident_->get_onset_index();
  }
  /// The tabled load, less what was shed before sample `onset`.
  double compute_load_mw(const StandaloneInputs& inputs, SampleIndex onset) const;
  double sum_shed_mw(SampleIndex first, double Shed::*part = &Shed::mw) const;
  SampleIndex get_last_shed_index() const;

  SystemOptions options_;
  ShedSchedule schedule_;
  FallTracker falls_;
  std::optional<StandaloneIncident> incident_;
  std::vector<Shed> sheds_mw_;  ///< The recent ones, oldest first.
  std::optional<ShedStep> fleet_loss_;
  int low_count_ = 0;
  bool was_network_down_ = false;  ///< In an earlier incident, with no concentrator heard since.
};

}  // namespace zomara
