#include "relay/estimation/hypothesis_bank.hpp"

#include <algorithm>
#include <functional>
#include <limits>

#include "common/core/prefetch.hpp"
#include "relay/estimation/branching.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

constexpr double min_log_weight = -15;
constexpr double min_event_free_weight = 0.1;
constexpr double min_parent_weight = 1e-4;
constexpr double min_revised_weight = 0.01;

template <typename Predicate>
double sum_weights(std::span<const Hypothesis> hypotheses, Predicate is_counted) {
  double sum = 0;
  for (const Hypothesis& hypothesis : hypotheses) {
    sum += is_counted(hypothesis) ? hypothesis.weight : 0;
  }
  return sum;
}

/// A hypothesis is 5 kB, so this moves one for each removal and does not keep the order.
template <typename Predicate>
void erase_unordered(std::vector<Hypothesis>& hypotheses, Predicate should_erase) {
  for (std::size_t index = hypotheses.size(); index-- > 0;) {
    if (should_erase(hypotheses[index])) {
      if (index + 1 < hypotheses.size()) {
        hypotheses[index] = std::move(hypotheses.back());
      }
      hypotheses.pop_back();
    }
  }
}

/// Adds the sample's likelihood to each hypothesis, and returns the largest finite log weight.
double fit_hypotheses(const SampleContext& context, std::span<Hypothesis> hypotheses) {
  double best = std::numeric_limits<double>::lowest();
  for (Hypothesis& hypothesis : hypotheses) {
    hypothesis.fit = fit_sample(context, hypothesis);
    hypothesis.log_weight += hypothesis.fit.log_likelihood;
    // A Gaussian prior lets a loss become negative.
    constexpr double max_negative_score = 3;
    const Gaussian loss_mw = hypothesis.filter.get_marginal(onset_coupled_mw);
    const bool is_impossible =
        hypothesis.loss && loss_mw.mean < -max_negative_score * loss_mw.get_sigma();
    if (is_impossible || !std::isfinite(hypothesis.log_weight)) {
      hypothesis.log_weight = -std::numeric_limits<double>::infinity();
    }
    best = std::max(best, hypothesis.log_weight);
  }
  return best;
}

void keep_most_probable(std::vector<Hypothesis>& hypotheses, std::size_t max_count) {
  if (hypotheses.size() <= max_count) {
    return;
  }
  std::vector<double> log_weights(hypotheses.size());
  std::ranges::transform(hypotheses, log_weights.begin(), &Hypothesis::log_weight);
  const auto last_kept = log_weights.begin() + static_cast<std::ptrdiff_t>(max_count) - 1;
  std::ranges::nth_element(log_weights, last_kept, std::greater());
  erase_unordered(hypotheses,
                  [&](const Hypothesis& entry) { return entry.log_weight < *last_kept; });
}

/// True if `major` can stand for both without moving any bound much.
bool can_absorb(const Hypothesis& major, const Hypothesis& minor) {
  // Two explanations of one phase spike differ only at the samples after it.
  constexpr std::uint32_t unresolved_events = 0b111;
  if (((major.event_history ^ minor.event_history) & unresolved_events) != 0 ||
      major.get_loss_count() != minor.get_loss_count() ||
      (minor.is_in_sag && !major.is_in_sag && minor.weight > min_revised_weight)) {
    return false;
  }
  if (major.loss == minor.loss && minor.weight < min_parent_weight * major.weight) {
    return true;
  }
  // The moments of filters with different priors cannot be merged, so the minor one is dropped.
  const double max_variance_ratio = major.loss == minor.loss ? 4 : 2;
  return std::ranges::all_of(std::array{lost_mw, shed_mw, coupled_lost_mw, coupled_shed_mw,
                                        background_mw, level_pu, period_mean_hz},
                             [&](SwingFilter::State state) {
                               const Gaussian first = major.filter.get_marginal(state);
                               const Gaussian second = minor.filter.get_marginal(state);
                               return second.variance <= max_variance_ratio * first.variance &&
                                      square(first.mean - second.mean) <= first.variance;
                             });
}

}  // namespace

HypothesisBank::HypothesisBank(const Hypothesis& initial) {
  constexpr std::size_t usual_count = 8;
  hypotheses_.reserve(usual_count);
  children_.reserve(usual_count);
  hypotheses_.push_back(initial);
}

bool HypothesisBank::process_sample(const SampleContext& context) {
  for (Hypothesis& hypothesis : hypotheses_) {
    prefetch_object(hypothesis);
    if (hypothesis.loss) {
      prefetch_object(*hypothesis.loss);
    }
    predict_period(context, hypothesis);
  }
  bool is_event_free = predicts_sample(context);
  if (revise_previous_sample(context, is_event_free)) {
    is_event_free = predicts_sample(context);
  }
  branch_hypotheses(context, is_event_free);

  const double threshold = min_log_weight + std::max(fit_hypotheses(context, hypotheses_),
                                                     fit_hypotheses(context, children_));
  const auto is_improbable = [&](const Hypothesis& entry) { return entry.log_weight < threshold; };
  erase_unordered(hypotheses_, is_improbable);
  std::ranges::remove_copy_if(children_, std::back_inserter(hypotheses_), is_improbable);
  children_.clear();
  keep_most_probable(hypotheses_, max_hypothesis_count);
  if (hypotheses_.empty()) {
    return false;
  }
  for (Hypothesis& hypothesis : hypotheses_) {
    apply_sample(context, hypothesis);
  }
  normalize_weights();
  merge_similar();
  const double active_weight = sum_weights(hypotheses_, [](const Hypothesis& hypothesis) {
    return (hypothesis.event_history & 1) != 0 || hypothesis.fit.shed_probability > 0.5;
  });
  activity_history_ = activity_history_ << 1 | (active_weight > min_event_free_weight ? 1 : 0);
  return true;
}

void HypothesisBank::skip_sample(const SampleContext& context) {
  for (Hypothesis& hypothesis : hypotheses_) {
    predict_period(context, hypothesis);
  }
  revise_previous_sample(context, true);
  parents_.clear();
}

bool HypothesisBank::predicts_sample(const SampleContext& context) const {
  return sum_weights(hypotheses_, [&](const Hypothesis& hypothesis) {
           return is_sample_event_free(context, hypothesis);
         }) >= min_event_free_weight;
}

/// Losses hidden in an edge cost several filters, so they are added a sample late, and only if an
/// edge was probable or the step that explained the sample has not visibly recovered.
bool HypothesisBank::revise_previous_sample(const SampleContext& context, bool is_event_free) {
  const auto may_hide_loss = [&](const Hypothesis& hypothesis) {
    const bool is_step_verified =
        is_event_free &&
        (!hypothesis.loss ||
         hypothesis.is_recovery_visible(context.observation, context.dynamics.step_law, 1));
    return ((is_step_verified ? hypothesis.edge_history : hypothesis.step_history) & 0b10) != 0;
  };
  if (parents_.empty() || sum_weights(hypotheses_, may_hide_loss) < min_revised_weight) {
    return false;
  }
  const SampleContext previous{parents_evidence_, context.point, context.dynamics,
                               context.governors};
  for (const Hypothesis& parent : parents_) {
    add_hidden_losses(previous, parent, children_);
  }
  fit_hypotheses(previous, children_);
  for (Hypothesis& child : children_) {
    if (child.log_weight > get_best_hypothesis().log_weight + 2 * min_log_weight) {
      apply_sample(previous, child);
      predict_period(context, hypotheses_.emplace_back(std::move(child)));
    }
  }
  children_.clear();
  normalize_weights();
  return true;
}

void HypothesisBank::branch_hypotheses(const SampleContext& context, bool is_event_free) {
  parents_.clear();
  parents_evidence_ = context;
  for (const Hypothesis& hypothesis : hypotheses_) {
    // A loss is improbable while a sag hides it, but must survive the end of that sag.
    if (is_event_free || (hypothesis.weight < min_parent_weight && !hypothesis.is_in_sag)) {
      add_candidate_edges(context, hypothesis, children_);
      continue;
    }
    add_events(context, hypothesis, children_);
    if (hypothesis.weight > min_revised_weight) {
      parents_.push_back(hypothesis);
    }
  }
}

void HypothesisBank::normalize_weights() {
  best_index_ =
      std::ranges::max_element(hypotheses_, {}, &Hypothesis::log_weight) - hypotheses_.begin();
  const double best = get_best_hypothesis().log_weight;
  double total = 0;
  for (Hypothesis& hypothesis : hypotheses_) {
    hypothesis.weight = std::exp(hypothesis.log_weight - best);
    total += hypothesis.weight;
  }
  for (Hypothesis& hypothesis : hypotheses_) {
    hypothesis.weight /= total;
  }
}

void HypothesisBank::merge_similar() {
  bool has_merged = false;
  for (Hypothesis& major : hypotheses_) {
    for (Hypothesis& minor : hypotheses_) {
      if (minor.weight == 0 || minor.weight >= major.weight || !can_absorb(major, minor)) {
        continue;
      }
      const double share = minor.weight / (major.weight + minor.weight);
      if (major.loss == minor.loss && share > min_parent_weight) {
        major.filter.merge_with(minor.filter, share);
      }
      major.log_weight -= std::log1p(-share);
      major.weight += std::exchange(minor.weight, 0);
      has_merged = true;
    }
  }
  if (has_merged) {
    erase_unordered(hypotheses_, [](const Hypothesis& entry) { return entry.weight == 0; });
    normalize_weights();
  }
}

}  // namespace zomara
