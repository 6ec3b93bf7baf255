#include "estimation/hypothesis_bank.hpp"

#include <algorithm>
#include <functional>
#include <limits>

#include "estimation/branching.hpp"

#include "core/prefetch.hpp"

namespace zomara {
namespace {

constexpr double min_log_weight = -16;
constexpr double min_parent_weight = 1e-5;
constexpr double min_routine_weight = 0.02;
constexpr int max_source_parent_count = 3;
constexpr int max_merged_parent_count = 2;

/// True if both tell the same events, whatever the source of each loss.
bool has_same_events(const Hypothesis& left, const Hypothesis& right) {
  return left.loss_count == right.loss_count && left.voltage == right.voltage &&
         left.has_coupling == right.has_coupling;
}

bool has_same_sources(const Hypothesis& left, const Hypothesis& right) {
  return left.tripped_units == right.tripped_units &&
         left.has_multiple_trip == right.has_multiple_trip && has_same_events(left, right);
}

/// True if one Gaussian can stand for both without moving the bounds of the deficit much.
bool has_similar_deficit(const Hypothesis& left, const Hypothesis& right) {
  constexpr double max_variance_ratio = 3;
  const Gaussian first = left.filter.get_marginal(SwingFilter::lost_mw);
  const Gaussian second = right.filter.get_marginal(SwingFilter::lost_mw);
  const auto [low, high] = std::minmax(first.variance, second.variance);
  const double offset_mw = first.mean - second.mean;
  return high <= max_variance_ratio * low && offset_mw * offset_mw <= low;
}

/// The older a loss is, the less its trace can still tell about its location and its source.
bool can_merge(const Hypothesis& left, const Hypothesis& right, GridTime time) {
  const Duration age = time - std::max(left.last_onset, right.last_onset);
  const bool has_same_units = has_same_sources(left, right);
  const Duration age_if_similar = has_same_units ? 60ms : 200ms;
  if (age < age_if_similar || !has_same_events(left, right)) {
    return false;
  }
  // An improbable smaller deficit sets the lower bound, and a merge would hide it.
  const bool is_left_smaller =
      left.filter.get_mean(SwingFilter::lost_mw) < right.filter.get_mean(SwingFilter::lost_mw);
  const double smaller_odds =
      is_left_smaller ? left.weight / right.weight : right.weight / left.weight;
  const bool keeps_lower_bound = smaller_odds > 1e3 || smaller_odds < 1e-5;
  return has_similar_deficit(left, right) ||
         (age >= 700ms && (has_same_units || keeps_lower_bound));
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

template <typename Predicate>
std::vector<Hypothesis> merge_groups(const std::vector<Hypothesis>& hypotheses,
                                     Predicate is_same_group) {
  std::vector<Hypothesis> groups;
  for (const Hypothesis& hypothesis : hypotheses) {
    const auto group = std::ranges::find_if(
        groups, [&](const Hypothesis& other) { return is_same_group(hypothesis, other); });
    if (group == groups.end()) {
      groups.push_back(hypothesis);
    } else {
      merge_into(*group, hypothesis);
    }
  }
  return groups;
}

void move_most_probable(std::vector<Hypothesis>& candidates, int max_count,
                        std::vector<Hypothesis>& parents) {
  for (int count = 0; count < max_count && !candidates.empty(); ++count) {
    const auto best = std::ranges::max_element(candidates, {}, &Hypothesis::weight);
    if (best->weight < min_parent_weight) {
      return;
    }
    parents.push_back(std::exchange(*best, candidates.back()));
    candidates.pop_back();
  }
}

}  // namespace

HypothesisBank::HypothesisBank(const Hypothesis& initial) {
  constexpr std::size_t usual_count = 48;
  hypotheses_.reserve(usual_count);
  hypotheses_.push_back(initial);
}

bool HypothesisBank::process_sample(const SampleContext& context) {
  if (!hypotheses_.empty()) {
    prefetch_object(hypotheses_.front());
  }
  if (!parents_.empty() && !revise_previous_sample(context)) {
    return false;
  }
  for (std::size_t index = 0; index < hypotheses_.size(); ++index) {
    if (index + 1 < hypotheses_.size()) {
      prefetch_object(hypotheses_[index + 1]);
    }
    predict_period(context, hypotheses_[index]);
  }
  const bool is_routine = is_sample_routine(context);
  branch_history_ = branch_history_ << 1 | (is_routine ? 0 : 1);
  parents_ = is_routine ? std::vector<Hypothesis>() : select_parents();
  parents_evidence_ = context;
  std::vector<Hypothesis> level_changes;
  for (Hypothesis& hypothesis : hypotheses_) {
    if (!is_routine) {
      add_level_changes(context, hypothesis, level_changes);
    }
    apply_routine_step(context, hypothesis);
  }
  hypotheses_.insert(hypotheses_.end(), level_changes.begin(), level_changes.end());
  for (const Hypothesis& parent : parents_) {
    add_branches(context, parent, hypotheses_);
  }
  for (Hypothesis& hypothesis : hypotheses_) {
    update_with_frequency(context, hypothesis);
  }
  temper_settled_weights();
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

bool HypothesisBank::revise_previous_sample(const SampleContext& context) {
  const SampleContext previous{parents_evidence_, context.point, context.dynamics,
                               context.governors};
  const std::size_t old_count = hypotheses_.size();
  for (const Hypothesis& parent : parents_) {
    add_revised_edge(previous, parent, context.observation.voltage_pu, hypotheses_);
  }
  for (Hypothesis& child : std::span(hypotheses_).subspan(old_count)) {
    update_with_frequency(previous, child);
  }
  return hypotheses_.size() == old_count || normalize_and_prune();
}

void HypothesisBank::skip_sample(const SampleContext& context) {
  parents_.clear();
  for (Hypothesis& hypothesis : hypotheses_) {
    predict_period(context, hypothesis);
    if (hypothesis.voltage) {
      hypothesis.voltage->dip_pu *= StepLaw::dip_decay;
    } else {
      apply_routine_step(context, hypothesis);
    }
  }
}

void HypothesisBank::ignore_voltage() {
  parents_.clear();
  for (Hypothesis& hypothesis : hypotheses_) {
    hypothesis.voltage.reset();
  }
}

bool HypothesisBank::is_sample_routine(const SampleContext& context) const {
  double routine_weight = 0;
  double edge_weight = 0;
  for (const Hypothesis& hypothesis : hypotheses_) {
    if (hypothesis.weight < min_routine_weight / 10) {
      continue;
    }
    const RoutineFit fit = assess_routine_fit(context, hypothesis);
    routine_weight += fit.is_plausible() ? hypothesis.weight : 0;
    edge_weight += fit.is_voltage_plausible ? 0 : hypothesis.weight;
    if (routine_weight >= min_routine_weight && context.smooth_voltage) {
      return true;
    }
  }
  // A hypothesis that ignores the voltage finds every edge routine, and must not speak for the
  // rest.
  return routine_weight >= min_routine_weight && edge_weight < min_routine_weight;
}

/// Each parent can have dozens of children, so similar hypotheses branch as one. The most probable
/// sources stay apart, because a Gaussian over several of them has tails that none of them has.
std::vector<Hypothesis> HypothesisBank::select_parents() const {
  std::vector<Hypothesis> sources = merge_groups(hypotheses_, has_same_sources);
  std::vector<Hypothesis> parents;
  move_most_probable(sources, max_source_parent_count, parents);
  std::vector<Hypothesis> remainder = merge_groups(sources, has_same_events);
  move_most_probable(remainder, max_merged_parent_count, parents);
  return parents;
}

/// Long after a measured loss, likelihoods differ mostly by errors of the governor model. Summed
/// over seconds they would make a wrong source certain.
void HypothesisBank::temper_settled_weights() {
  constexpr double evidence_share = 0.1;
  if (is_settled() && get_best_hypothesis().has_coupling) {
    for (Hypothesis& hypothesis : hypotheses_) {
      hypothesis.log_weight =
          std::lerp(std::log(hypothesis.weight), hypothesis.log_weight, evidence_share);
    }
  }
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
  for (Hypothesis& parent : parents_) {
    parent.log_weight -= log_total;
  }
  return !hypotheses_.empty();
}

void HypothesisBank::merge_similar(GridTime time) {
  constexpr Duration merge_period = 100ms;
  // Two explanations of one phase spike differ only at the samples after it.
  constexpr std::uint32_t unresolved_branches = 0b111;
  const bool is_due = time.time_since_epoch() % merge_period < sample_period ||
                      (branch_history_ & (unresolved_branches + 1)) != 0;
  if (!is_due || (branch_history_ & unresolved_branches) != 0) {
    return;
  }
  for (auto target = hypotheses_.begin(); target != hypotheses_.end(); ++target) {
    for (auto other = target + 1; target->weight > 0 && other != hypotheses_.end(); ++other) {
      if (other->weight > 0 && can_merge(*target, *other, time)) {
        merge_into(*target, *other);
        other->weight = 0;
      }
    }
  }
  erase_unordered(hypotheses_, [](const Hypothesis& hypothesis) { return hypothesis.weight == 0; });
}

}  // namespace zomara
