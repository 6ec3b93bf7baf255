#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "model/signatures/shed_schedule.hpp"
#include "model/signatures/unit_states.hpp"

namespace zomara {

/// One explanation of a trace as a loss.
struct LossComponent {
  double probability = 0;
  double mean_mw = 0;
  double sigma_mw = 0;
  std::optional<std::uint32_t> unit;
  bool is_tabled = false;  ///< The unit was at its tabled output.
  double error_ratio = 1;  ///< The error of the fit over the expected one.
  PowerEstimate surplus;   ///< What would remain after an exact shed.
  /// The first sample, from 1, that the response to the loss alone does not describe, or 0.
  int shed_sample = 0;

  // From a signature.
  int hypothesis_index = 0;
  bool is_rescaled = false;  ///< A unit has tripped since the signature was simulated.
  bool is_shed = false;  ///< Frequency jumped up at `shed_sample`, as it does when breakers open.
  bool is_scheduled = false;  ///< Its probability presumes such a jump.
  /// Connected relays would have shed this loss by now, and nothing has been shed.
  bool is_overdue = false;

  // From a step response.
  bool is_held = false;    ///< Nothing has been shed.
  bool is_late = false;    ///< It is held, or governors had responded before its shed.
  double returned_mw = 0;  ///< The part of the loss that is generating again.

  PowerEstimate get_size() const { return {mean_mw, sigma_mw}; }
  double compute_probability_below(double mw) const;
};

/// The surplus after an exact shed for each MW lost, over all sources.
inline constexpr PowerEstimate typical_surplus_share{0.02, 0.06};

/// Line faults and the start of a forced oscillation rarely give a signature more evidence.
inline constexpr double min_standalone_evidence = 0.9 * signature_length;

/// The start of a forced oscillation can reach about one unit of evidence for each sample.
inline constexpr double certain_evidence = 1.5 * signature_length;

/// A fit can size a complete return of generation at this share of the loss.
inline constexpr double complete_return_share = 0.65;

/// A conclusion about the fleet's openings needs this probability.
inline constexpr double certainty = 0.98;

/// The distribution of the deficit, given that there is a loss.
struct LossPosterior {
  /// The natural logarithm of the likelihood of a loss over that of any other disturbance.
  double evidence = 0;
  std::vector<LossComponent> components;  ///< Their probabilities sum to 1.

  /// Converts each probability from a logarithm, and scales their sum to 1.
  void normalize_log_probabilities();

  /// There must be a component.
  const LossComponent& find_best_component() const;

  double compute_probability_below(double mw) const;
  double compute_quantile_mw(double probability) const;

  template <typename Predicate>
  double sum_probability(Predicate is_counted) const {
    double sum = 0;
    for (const LossComponent& component : components) {
      sum += std::invoke(is_counted, component) ? component.probability : 0;
    }
    return sum;
  }

  /// The mixture of `get_estimate(component)`. The probabilities need not sum to 1.
  template <typename Function>
  PowerEstimate merge_estimates(Function get_estimate) const {
    double total = 0;
    double sum = 0;
    double squares = 0;
    for (const LossComponent& component : components) {
      const auto [mean_mw, sigma_mw] = std::invoke(get_estimate, component);
      total += component.probability;
      sum += component.probability * mean_mw;
      squares += component.probability * (mean_mw * mean_mw + sigma_mw * sigma_mw);
    }
    return {sum / total, std::sqrt(std::max(0.0, squares * total - sum * sum)) / total};
  }
};

struct IdentifiedLoss {
  SampleIndex onset_index = 0;
  LossPosterior posterior;
  bool has_fallen = true;  ///< False if an earlier swing hides the fall of frequency.
};

}  // namespace zomara
