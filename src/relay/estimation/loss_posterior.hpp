#pragma once

#include <vector>

namespace zomara {

/// One explanation of a trace as a loss.
struct LossComponent {
  double probability = 0;
  double mean_mw = 0;
  double sigma_mw = 0;
  int hypothesis_index = 0;
  bool is_tabled = false;  ///< The unit was at its tabled output.
  double error_ratio = 1;  ///< The error of the fit over the expected one.
  /// The first sample, from 1, that the signature does not describe, or 0.
  int shed_sample = 0;
  bool is_shed = false;  ///< Frequency jumped up at that sample, as it does when breakers open.
  bool is_scheduled = false;  ///< Its probability presumes such a jump.
  /// Connected relays would have shed this loss by now, and nothing has been shed.
  bool is_overdue = false;
};

/// The distribution of the deficit, given that there is a loss.
struct LossPosterior {
  /// The natural logarithm of the likelihood of a loss over that of any other disturbance.
  double evidence = 0;
  std::vector<LossComponent> components;  ///< Their probabilities sum to 1.

  double compute_probability_below(double mw) const;
  double compute_quantile_mw(double probability) const;

  template <typename Predicate>
  double sum_probability(Predicate is_counted) const {
    double sum = 0;
    for (const LossComponent& component : components) {
      sum += is_counted(component) ? component.probability : 0;
    }
    return sum;
  }
};

}  // namespace zomara
