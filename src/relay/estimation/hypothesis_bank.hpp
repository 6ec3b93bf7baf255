#pragma once

#include <span>
#include <vector>

#include "relay/estimation/sample_update.hpp"

namespace zomara {

/// A multiple-hypothesis tracker. It branches at a sample that no probable hypothesis explains, and
/// prunes and merges so that the usual sample costs one filter update.
class HypothesisBank {
 public:
  static constexpr std::size_t max_hypothesis_count = 16;

  explicit HypothesisBank(const Hypothesis& initial);

  /// Returns false if no hypothesis has a finite likelihood. The bank is then unusable.
  bool process_sample(const SampleContext& context);

  /// Advances over a sample that never arrived.
  void skip_sample(const SampleContext& context);

  std::span<const Hypothesis> get_hypotheses() const { return hypotheses_; }
  const Hypothesis& get_best_hypothesis() const { return hypotheses_[best_index_]; }

  /// Bit i is set if the period i samples ago probably had an event or shed load.
  std::uint32_t get_activity_history() const { return activity_history_; }

 private:
  bool predicts_sample(const SampleContext& context) const;
  bool revise_previous_sample(const SampleContext& context, bool is_event_free);
  void branch_hypotheses(const SampleContext& context, bool is_event_free);
  void normalize_weights();
  void merge_similar();

  std::vector<Hypothesis> hypotheses_;
  std::size_t best_index_ = 0;
  std::vector<Hypothesis> children_;  ///< Empty between samples.
  std::vector<Hypothesis> parents_;  ///< Those that branched at the newest sample, before its step.
  SampleEvidence parents_evidence_;
  std::uint32_t activity_history_ = 0;
};

}  // namespace zomara
