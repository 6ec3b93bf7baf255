#pragma once

#include "model/bound/unmetered_generation.hpp"
#include "model/trace/jump_detector.hpp"
#include "relay/estimation/signature_scorer.hpp"

namespace zomara {

/// Keeps one relay's trace, finds its jumps and explains them. Signatures are scored only on
/// request, so a relay that needs no estimate spends nothing on one.
class LossIdentifier {
 public:
  explicit LossIdentifier(const SystemOptions& options)
      : options_(options), schedule_(options), detector_(schedule_.jump_count) {}

  void set_model(std::shared_ptr<const ResponseModel> model);
  void set_header(std::shared_ptr<const wire::TableHeader> header);

  /// `unit` is offline from sample `index`, until later telemetry replaces this conclusion. It
  /// replaces an earlier conclusion about the same loss, and an empty `unit` withdraws that.
  void record_trip(std::optional<std::uint32_t> unit, SampleIndex index);

  /// Takes a sample that supervision has not blocked.
  void add_sample(SampleIndex index, double deviation_hz, double voltage_pu);

  /// Returns false unless the trace since a recent jump resembles a loss.
  bool write_vote(wire::LossVote& vote);

  /// Returns a recent loss that both a signature and a lasting fall of frequency show. In a swing
  /// that hides the fall, a whole signature that fits closely is enough.
  std::optional<IdentifiedLoss> find_loss();

  /// Returns the likeliest loss among the onsets of the newest signature length, with no check of
  /// its fall. It is for a trace that an undervoltage has ended.
  std::optional<IdentifiedLoss> find_interrupted_loss();

  /// Whether frequency is below its level before a recent jump.
  bool has_falling_onset() const;

  /// The recent jumps have been acted on.
  void clear_onsets() { onsets_.clear(); }

  double get_noise_hz() const { return detector_.get_frequency_sigma_hz(); }

  const Trace& get_trace() const { return trace_; }
  SampleIndex get_last_jump_index() const { return last_jump_index_; }
  /// The first of the newest jumps that followed each other within the duration of a line fault.
  SampleIndex get_first_jump_index() const { return first_jump_index_; }
  /// Null until both a model and a header have been set.
  const wire::GridModel* get_grid_model() const {
    return model_ && header_ ? &model_->grid : nullptr;
  }
  const std::vector<StepResponse>& get_step_responses() const { return model_->step_responses; }
  /// Whether a unit that the telemetry lists as online tripped before sample `index`.
  bool has_trip_before(SampleIndex index) const;
  /// As `UnmeteredGeneration::get_max_mw`.
  double get_unmetered_mw() const { return unmetered_.get_max_mw(); }
  /// The tabled states, without the units that tripped before sample `index`.
  UnitStates get_units_before(SampleIndex index) const;

 private:
  struct ScoredOnset {
    Onset onset;
    double baseline_hz = 0;
    std::unique_ptr<SignatureScorer> scorer;
  };

  struct Trip {
    std::uint32_t unit = 0;
    SampleIndex index = 0;

    bool is_before(SampleIndex onset) const { return index + signature_length <= onset; }
  };

  void remove_idle_onsets();
  void add_onset(const Onset& onset);
  const SignatureScorer& score_onset(ScoredOnset& entry);
  double measure_excursion_hz(const ScoredOnset& entry, SampleIndex first, SampleIndex last) const;
  bool is_fall_masked(const ScoredOnset& entry) const;
  bool has_fallen(const ScoredOnset& entry, SampleIndex last, double fall_hz) const;

  SystemOptions options_;
  ShedSchedule schedule_;
  JumpDetector detector_;
  Trace trace_;
  SampleIndex first_jump_index_ = to_sample_index(distant_past);
  SampleIndex last_jump_index_ = to_sample_index(distant_past);
  std::vector<ScoredOnset> onsets_;  ///< Oldest first.
  std::shared_ptr<const ResponseModel> model_;
  std::shared_ptr<const wire::TableHeader> header_;
  UnitStates units_;
  UnmeteredGeneration unmetered_;
  std::vector<Trip> trips_;  ///< Those that the telemetry does not include.
};

/// Whether a loss that `find_loss` returned at sample `now` fits too well to hide a line fault.
bool is_close_fit(const IdentifiedLoss& loss, SampleIndex now);

}  // namespace zomara
