#include "estimation/hypothesis_bank.hpp"

#include <algorithm>
#include <functional>
#include <limits>

#include "estimation/branching.hpp"

namespace zomara {
namespace {

constexpr double min_log_weight = -18;
constexpr double min_parent_weight = 1e-3;
constexpr double min_routine_weight = 0.02;
constexpr std::size_t max_parent_count = 4;

/// True if both tell the same events, whatever the source of each loss.
bool has_same_events(const Hypothesis& left, const Hypothesis& right) {
  return left.loss_count == right.loss_count && left.voltage == right.voltage &&
         left.has_coupling == right.has_coupling;
}

/// True if one Gaussian can stand for both without moving the bounds of the deficit much.
bool has_similar_deficit(const Hypothesis& left, const Hypothesis& right) {
  constexpr double max_variance_ratio = 3;
  const Gaussian first = left.filter.get_marginal(SwingFilter::lost_mw);
  const Gaussian second = right.filter.get_marginal(SwingFilter::lost_mw);
  const auto [low, high] = std::minmax(first.variance, second.variance);
  const double offset_mw = first.mean - second.mean;
  return left.tripped_units == right.tripped_units && high <= max_variance_ratio * low &&
         offset_mw * offset_mw <= low;
}

/// The result keeps the discrete fields of the more probable one.
void merge_into(Hypothesis& target, const Hypothesis& other) {
  const double weight = target.weight + other.weight;
  target.filter.merge_with(other.filter, other.weight / weight);
  if (other.weight > target.weight) {
    const SwingFilter filter = target.filter;
    target = other;
    target.filter = filter;
  }
  target.weight = weight;
  target.log_weight = std::log(weight);
}

/// A hypothesis is 2 kB, so this moves one for each removal and does not keep the order.
template <typename Predicate>
void erase_unordered(std::vector<Hypothesis>& hypotheses, Predicate should_erase) {
  for (std::size_t index = hypotheses.size(); index-- > 0;) {
    if (should_erase(hypotheses[index])) {
      if (index + 1 < hypotheses.size()) {
        hypotheses[index] = hypotheses.back();
      }
      hypotheses.pop_back();
    }
  }
}

}  // namespace

bool HypothesisBank::process_sample(const SampleContext& context) {
  for (Hypothesis& hypothesis : hypotheses_) {
    predict_period(context, hypothesis);
  }
  const bool is_routine = is_sample_routine(context);
  branch_history_ = branch_history_ << 1 | (is_routine ? 0 : 1);
  const std::vector<Hypothesis> parents = is_routine ? std::vector<Hypothesis>() : select_parents();
  for (Hypothesis& hypothesis : hypotheses_) {
    apply_routine_step(context, hypothesis);
  }
  for (const Hypothesis& parent : parents) {
    add_branches(context, parent, hypotheses_);
  }
  for (Hypothesis& hypothesis : hypotheses_) {
    update_with_frequency(context, hypothesis);
  }
  if (!normalize_and_prune()) {
    return false;
  }
  merge_similar(context.observation.time);
  const auto best = std::ranges::max_element(hypotheses_, {}, &Hypothesis::weight);
  if (best != hypotheses_.begin()) {
    std::iter_swap(best, hypotheses_.begin());
  }
  return true;
}

void HypothesisBank::skip_sample(const SampleContext& context) {
  for (Hypothesis& hypothesis : hypotheses_) {
    predict_period(context, hypothesis);
    if (!hypothesis.voltage) {
      apply_routine_step(context, hypothesis);
    }
  }
}

bool HypothesisBank::is_sample_routine(const SampleContext& context) const {
  double weight = 0;
  for (const Hypothesis& hypothesis : hypotheses_) {
    weight += assess_routine_fit(context, hypothesis).is_plausible() ? hypothesis.weight : 0;
    if (weight >= min_routine_weight) {
      return true;
    }
  }
  return false;
}

/// Each parent can have dozens of children, so hypotheses with the same events branch as one.
std::vector<Hypothesis> HypothesisBank::select_parents() const {
  std::vector<Hypothesis> parents;
  for (const Hypothesis& hypothesis : hypotheses_) {
    const auto parent = std::ranges::find_if(
        parents, [&](const Hypothesis& other) { return has_same_events(hypothesis, other); });
    if (parent == parents.end()) {
      parents.push_back(hypothesis);
    } else {
      merge_into(*parent, hypothesis);
    }
  }
  erase_unordered(parents,
                  [](const Hypothesis& parent) { return parent.weight < min_parent_weight; });
  while (parents.size() > max_parent_count) {
    parents.erase(std::ranges::min_element(parents, {}, &Hypothesis::weight));
  }
  return parents;
}

bool HypothesisBank::normalize_and_prune() {
  double best = -std::numeric_limits<double>::infinity();
  erase_unordered(hypotheses_, [&](const Hypothesis& hypothesis) {
    const bool is_finite = std::isfinite(hypothesis.log_weight);
    best = is_finite ? std::max(best, hypothesis.log_weight) : best;
    return !is_finite;
  });
  double threshold = best + min_log_weight;
  if (hypotheses_.size() > max_hypothesis_count) {
    std::vector<double> log_weights(hypotheses_.size());
    std::ranges::transform(hypotheses_, log_weights.begin(), &Hypothesis::log_weight);
    const auto first_excess = log_weights.begin() + max_hypothesis_count;
    std::ranges::nth_element(log_weights, first_excess, std::greater());
    threshold = std::max(threshold, *first_excess);
  }
  erase_unordered(hypotheses_,
                  [&](const Hypothesis& entry) { return entry.log_weight <= threshold; });

  double total = 0;
  for (Hypothesis& hypothesis : hypotheses_) {
    hypothesis.weight = std::exp(hypothesis.log_weight - best);
    total += hypothesis.weight;
  }
  const double log_total = best + std::log(total);
  for (Hypothesis& hypothesis : hypotheses_) {
    hypothesis.weight /= total;
    hypothesis.log_weight -= log_total;
  }
  return !hypotheses_.empty();
}

void HypothesisBank::merge_similar(GridTime time) {
  constexpr Duration merge_period = 100ms;
  constexpr Duration min_age = 160ms;
  // By this age the trace has told all it can about the source.
  constexpr Duration settled_age = 1500ms;
  // Two explanations of one phase spike differ only at the samples after it.
  constexpr std::uint32_t unresolved_branches = 0b111;
  if (time.time_since_epoch() % merge_period >= sample_period ||
      (branch_history_ & unresolved_branches) != 0) {
    return;
  }
  for (auto target = hypotheses_.begin(); target != hypotheses_.end(); ++target) {
    for (auto other = target + 1; target->weight > 0 && other != hypotheses_.end(); ++other) {
      const Duration age = time - std::max(target->last_onset, other->last_onset);
      if (other->weight > 0 && age >= min_age && has_same_events(*target, *other) &&
          (age >= settled_age || has_similar_deficit(*target, *other))) {
        merge_into(*target, *other);
        other->weight = 0;
      }
    }
  }
  erase_unordered(hypotheses_, [](const Hypothesis& hypothesis) { return hypothesis.weight == 0; });
}

}  // namespace zomara
