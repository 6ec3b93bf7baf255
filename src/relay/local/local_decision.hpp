#pragma once

#include "common/protocol/table.pb.h"
#include "model/trace/jump_detector.hpp"
#include "relay/local/local_incident.hpp"
#include "relay/local/loss_filter.hpp"

namespace zomara {

/// The rules of docs/local-decision.md.
enum class LocalRule : std::uint8_t { round, share, whole, fall, top_up, emergency, recovery };

/// A decision to open `mw` further into the latched table.
struct LocalStep {
  double mw = 0;
  LocalRule rule = LocalRule::round;
  SampleIndex onset_index = 0;
  std::optional<std::uint32_t> unit;
};

struct LocalInputs {
  /// The bus may have lost its supply, so frequency alone opens nothing.
  bool is_voltage_decaying = false;
  double opened_mw = 0;   ///< What recent tables show as opened. It does not return by itself.
  double load_ratio = 1;  ///< The load of the neighbouring ranks over their tabled load.
  /// The newest opening of a breaker of the substation.
  SampleIndex opening_index = to_sample_index(distant_past);
};

/// Sizes the shed from one relay's own samples, as a position in the latched table.
class LocalDecision {
 public:
  explicit LocalDecision(const SystemOptions& options)
      : options_(options), schedule_(options), detector_(schedule_.jump_count) {}

  void set_model(std::shared_ptr<const ResponseModel> model);
  void set_header(std::shared_ptr<const wire::TableHeader> header);

  /// Takes each sample that supervision has not blocked, while connected too.
  void add_sample(SampleIndex index, double deviation_hz, double voltage_pu);

  /// Applies the rules to the newest sample. Call it unless a summary has recently arrived.
  std::optional<LocalStep> decide_step(const LocalInputs& inputs);

  /// The fleet's rounds have reached `round.mw` further. Returns how far that passes the position,
  /// because local and remote amounts are positions in one ranking and never add.
  double follow_round(const LocalStep& round);

  /// Of the newest disturbance that may be a loss. Null if there is none.
  const LossBelief* get_belief() const { return candidate_ ? &candidate_->belief : nullptr; }

 private:
  /// The first jump of a disturbance that no filter has finished, and the noise before it.
  struct Jump {
    SampleIndex index = 0;
    double frequency_sigma_hz = 0;
    double voltage_sigma_pu = 0;
  };

  /// The newest disturbance that may be a loss.
  struct Candidate {
    LossBelief belief;
    SampleIndex jump_index = 0;
    bool is_sized = false;  ///< A step has answered it.

    SampleIndex get_onset_index() const { return belief.explanations.front().onset_index; }
  };

  SampleIndex get_now() const { return trace_.get_newest_index(); }
  double get_level_hz() const;
  double get_standalone_mw() const { return schedule_.get_standalone_mw(header_->load_mw()); }
  double get_open_share() const;
  double measure_imbalance_mw(SampleIndex first, SampleIndex last) const;

  void start_incident(SampleIndex onset);
  void end_incident();
  void advance_filter();
  void update_candidate(LossBelief belief, SampleIndex jump_index);
  bool is_further_loss(SampleIndex onset) const;

  std::optional<LocalRule> select_loss_rule() const;
  double measure_dropped_mw() const;
  std::optional<LocalStep> size_loss(LocalRule rule);
  std::optional<LocalStep> size_fall();
  double bound_fall_hz_per_s() const;
  std::optional<LocalStep> size_emergency();
  std::optional<LocalStep> size_top_up();
  std::optional<LocalStep> size_recovery();
  std::optional<LocalStep> take_step(double mw, LocalRule rule);

  SystemOptions options_;
  ShedSchedule schedule_;
  JumpDetector detector_;
  Trace trace_;
  std::shared_ptr<const ResponseModel> model_;
  std::shared_ptr<const wire::TableHeader> header_;
  UnitStates units_;
  LocalInputs inputs_;

  std::optional<Jump> jump_;
  std::unique_ptr<LossFilter> filter_;  ///< For `jump_`.
  std::optional<Candidate> candidate_;
  std::optional<LocalIncident> incident_;

  double shed_mw_ = 0;  ///< Since the header.
  SampleIndex step_index_ = to_sample_index(distant_past);
  SampleIndex clearing_index_ = to_sample_index(distant_past);  ///< Of the newest fault.
  int low_count_ = 0;  ///< The recent samples below the steady band.
};

}  // namespace zomara
