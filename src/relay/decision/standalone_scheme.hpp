#pragma once

#include "common/protocol/field.pb.h"
#include "model/trace/swing_model.hpp"
#include "relay/estimation/loss_identifier.hpp"

namespace zomara {

/// A decision to shed more of the table.
struct ShedStep {
  double mw = 0;
  wire::TripRule rule = wire::RULE_TOP_UP;
  SampleIndex onset_index = 0;
  std::optional<std::uint32_t> unit;
};

struct StandaloneInputs {
  const wire::TableHeader* header = nullptr;
  SampleIndex last_shed_index = 0;     ///< By the fleet or by this scheme.
  SampleIndex last_opening_index = 0;  ///< Of any breaker of the substation.
  bool is_voltage_decaying = false;
};

/// Sizes the shed from one relay's trace alone, while no concentrator is heard.
///
/// The relay cannot ask whether it alone is cut off. If the trace shows that others are shedding,
/// it keeps well inside their amount, so that order holds. If nothing is shed when connected relays
/// would have, the network is down, and it sizes the whole amount and tops it up.
class StandaloneScheme {
 public:
  explicit StandaloneScheme(const SystemOptions& options) : options_(options), schedule_(options) {}

  /// Call it for each valid sample, after `identifier` has taken it.
  std::optional<ShedStep> evaluate_rules(LossIdentifier& identifier,
                                         const StandaloneInputs& inputs);

 private:
  /// A loss that has been acted on, and may need a top-up.
  struct Incident {
    SampleIndex onset_index = 0;
    SwingModel model;
    double deficit_mw = 0;
    double line_loss_mw = 0;
    PowerEstimate remainder;
    bool is_network_down = false;
    bool was_short = false;  ///< At the last check.
    SampleIndex last_check_index = 0;
    double recovery_mw = 0;
    double deferred_mw = 0;  ///< To shed if the loss lasts.
  };

  std::optional<ShedStep> size_identified_loss(LossIdentifier& identifier,
                                               const StandaloneInputs& inputs);
  double size_lasting_loss(const LossIdentifier& identifier, const StandaloneInputs& inputs);
  double size_emergency(const LossIdentifier& identifier, const StandaloneInputs& inputs) const;
  double size_top_up(const Trace& trace, const StandaloneInputs& inputs);
  double size_recovery(const LossIdentifier& identifier, const StandaloneInputs& inputs);
  SwingModel make_swing_model(const LossIdentifier& identifier,
                              const StandaloneInputs& inputs) const;

  SystemOptions options_;
  ShedSchedule schedule_;
  std::optional<Incident> incident_;
  double emergency_mw_ = 0;  ///< Shed since frequency was last steady.
  int low_count_ = 0;
};

}  // namespace zomara
