#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "model/signatures/shed_schedule.hpp"
#include "model/signatures/unit_states.hpp"

namespace zomara {

/// One explanation of a trace as a lasting loss.
struct LossExplanation {
  double probability = 0;
  std::optional<std::uint32_t> unit;
  SampleIndex onset_index = 0;
  PowerEstimate size;
  PowerEstimate surplus;  ///< What an exact shed leaves, because voltages and line losses change.
  double shed_share = 0;  ///< The load that has opened since, over the size.
  SampleIndex shed_index = 0;  ///< Its first opening, if `shed_share` is above 0.
  bool has_fault = false;      ///< The voltage has a step or a gap that the loss does not explain.
  bool is_hidden = false;      ///< It is no unit, and exceeds the unmetered generation.

  bool is_unit() const { return unit.has_value(); }
  double get_mw() const { return size.mean_mw; }
};

/// The distribution of a loss, given that there is one.
struct LossBelief {
  /// The natural logarithm of the odds of a lasting loss against any other disturbance.
  double evidence = -std::numeric_limits<double>::infinity();
  std::vector<LossExplanation> explanations;  ///< The most probable first. Probabilities sum to 1.

  /// The probability of a predicate, or the mean of a value.
  template <typename Function>
  double compute_mean(Function get_value) const {
    double sum = 0;
    for (const LossExplanation& loss : explanations) {
      sum += loss.probability * std::invoke(get_value, loss);
    }
    return sum;
  }

  double compute_probability_below(double mw) const;

  /// It is 0 with no explanation.
  double compute_quantile_mw(double probability) const;

  /// The largest size in MW for which `is_below` holds, which it does for all smaller ones.
  double find_boundary_mw(const std::function<bool(double)>& is_below) const;
};

/// The probability that a value of `estimate` is below `mw`, and its density there.
double compute_probability_below(const PowerEstimate& estimate, double mw);
double compute_density_per_mw(const PowerEstimate& estimate, double mw);

}  // namespace zomara
