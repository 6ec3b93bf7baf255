#pragma once

#include "relay/local/rule_context.hpp"

namespace zomara {

/// A decision to open `mw` further into the latched table.
struct LocalStep {
  double mw = 0;
  LocalRule rule = LocalRule::round;
  SampleIndex onset_index = 0;
  std::optional<std::uint32_t> unit;
};

/// Sizes the shed from one relay's own samples, as a position in the latched table. The rules are
/// functions of a `RuleContext`, and this class holds the state that they read.
class LocalDecision {
 public:
  explicit LocalDecision(const SystemOptions& options) : options_(options), bus_(options) {}

  void set_model(std::shared_ptr<const ResponseModel> model);
  void set_header(std::shared_ptr<const wire::TableHeader> header);

  // One of these takes each sample, while connected too. Supervision decides which.
  void add_sample(SampleIndex index, double deviation_hz, double voltage_pu, double load_mw = 0);
  void add_blocked_sample(SampleIndex index, double voltage_pu);

  /// Applies the rules to the newest sample. Call it unless a summary has recently arrived, or the
  /// sample is blocked with no voltage collapse.
  std::optional<LocalStep> decide_step(const LocalInputs& inputs);

  /// The fleet's rounds have reached `round.mw` further. Returns how far that passes the position,
  /// because local and remote amounts are positions in one ranking and never add.
  double follow_round(const LocalStep& round);

  LocalState get_state() const { return incident_ ? incident_->state : LocalState::idle; }

  /// Of the newest disturbance that may be a loss. Null if there is none.
  const LossBelief* get_belief() const {
    return tracker_.get_candidate() ? &tracker_.get_candidate()->belief : nullptr;
  }

 private:
  void apply_header();
  void advance_time();
  void reset_incident();
  void start_incident(SampleIndex onset);
  void end_incident();
  LossPrior make_prior(SampleIndex jump_index) const;
  void adopt_candidate(const LossCandidate& candidate);
  std::optional<RuleResult> apply_rules(const LocalInputs& inputs) const;
  std::optional<LocalStep> apply_result(RuleResult result);

  SystemOptions options_;
  BusMonitor bus_;
  LossTracker tracker_;
  std::shared_ptr<const ResponseModel> model_;
  std::shared_ptr<const wire::TableHeader> header_;
  UnitStates units_;
  std::optional<LocalIncident> incident_;  ///< Absent until there is a model and a header.

  double shed_mw_ = 0;            ///< Since the header.
  bool is_network_down_ = false;  ///< As in `RuleContext`.
  SampleIndex step_index_ = to_sample_index(distant_past);
};

}  // namespace zomara
