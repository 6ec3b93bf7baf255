#include "relay/estimation/child_factory.hpp"

#include "relay/estimation/initial_sources.hpp"
#include "relay/estimation/loss_sources.hpp"
#include "relay/estimation/priors.hpp"

namespace zomara {

Hypothesis& ChildFactory::add_child(const Hypothesis& base, double log_prior) {
  Hypothesis& child = children_.emplace_back(base);
  child.log_weight += log_prior;
  child.event_history |= 1;
  child.mean_scores.setZero();
  return child;
}

Hypothesis& ChildFactory::add_loss(const Hypothesis& base, double log_prior, const LossStep& step) {
  if (earlier_sources_.empty()) {
    collect_earlier_sources();
  }
  Hypothesis& child = add_child(base, log_prior + log_prior::size_class + earlier_log_evidence_);
  child.step_history |= 1;
  apply_loss(context_, step, earlier_sources_, child);
  return child;
}

double ChildFactory::get_loss_log_prior() const {
  return parent_.loss ? log_prior::later_loss : log_prior::first_loss;
}

void ChildFactory::collect_earlier_sources() {
  if (!parent_.loss) {
    earlier_sources_ = make_initial_sources(context_.point, context_.observation.time,
                                            parent_.has_imbalance(context_.dynamics));
    return;
  }
  estimate_sources(
      {context_.point, context_.dynamics, context_.observation, parent_.filter, *parent_.loss}, 0,
      earlier_sources_);
  earlier_sources_ = condense_sources(std::move(earlier_sources_));
  // A step that no source explains, such as a restored feeder, must not start a chain of losses.
  earlier_log_evidence_ = std::log(extract_evidence(earlier_sources_));
}

}  // namespace zomara
