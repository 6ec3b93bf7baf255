#pragma once

#include <span>

#include <vector>

#include "estimation/hypothesis.hpp"

namespace zomara {

/// A multiple-hypothesis tracker. It branches at a sample that no probable hypothesis explains, and
/// prunes and merges so that the usual sample costs a few filter updates.
class HypothesisBank {
 public:
  static constexpr std::size_t max_hypothesis_count = 128;

  explicit HypothesisBank(const Hypothesis& initial);

  /// Returns false if no hypothesis has a finite likelihood. The bank is then unusable.
  bool process_sample(const SampleContext& context);

  /// Advances over a sample that never arrived.
  void skip_sample(const SampleContext& context);

  void ignore_voltage();

  std::span<const Hypothesis> get_hypotheses() const { return hypotheses_; }
  const Hypothesis& get_best_hypothesis() const { return hypotheses_.front(); }

  /// Bit i is set if the bank branched i samples ago.
  std::uint32_t get_branch_history() const { return branch_history_; }

  /// True if voltage is measuring every step, and the last 32 samples were routine.
  bool is_settled() const { return branch_history_ == 0 && get_best_hypothesis().voltage; }

 private:
  bool revise_previous_sample(const SampleContext& context);
  bool is_sample_routine(const SampleContext& context) const;
  std::vector<Hypothesis> select_parents() const;
  void temper_settled_weights();
  bool normalize_and_prune();
  void merge_similar(GridTime time);

  std::vector<Hypothesis> hypotheses_;  ///< The most probable is first.
  std::vector<Hypothesis> parents_;  ///< Those that branched at the newest sample, before its step.
  SampleEvidence parents_evidence_;
  std::uint32_t branch_history_ = 0;
};

}  // namespace zomara
