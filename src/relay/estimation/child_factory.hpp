#pragma once

#include <vector>

#include "relay/estimation/loss_step.hpp"

namespace zomara {

/// Appends the children of one hypothesis. Each `base` is that parent, or a child with no new loss.
/// A returned reference is valid until the next child is added.
class ChildFactory {
 public:
  ChildFactory(const SampleContext& context, const Hypothesis& parent,
               std::vector<Hypothesis>& children)
      : context_(context), parent_(parent), children_(children) {}

  Hypothesis& add_child(const Hypothesis& base, double log_prior);
  Hypothesis& add_loss(const Hypothesis& base, double log_prior, const LossStep& step);

  /// For a loss with a step.
  double get_loss_log_prior() const;

 private:
  void collect_earlier_sources();

  const SampleContext& context_;
  const Hypothesis& parent_;
  std::vector<Hypothesis>& children_;
  SourceList earlier_sources_;  ///< Collected for the first child with a new loss.
  double earlier_log_evidence_ = 0;
};

}  // namespace zomara
