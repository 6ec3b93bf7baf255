#pragma once

#include <span>

#include "relay/estimation/apparent_size.hpp"
#include "relay/estimation/deficit_estimate.hpp"
#include "relay/estimation/hypothesis.hpp"
#include "relay/estimation/shed_knowledge.hpp"

namespace zomara {

/// What statuses add to the trace.
struct FleetMeasurements {
  std::optional<ShedConfirmation> confirmation;
  std::optional<Gaussian> mw_per_coupled_mw;  ///< See `FirstStep`.
};

/// The distribution of the true MW at one sample, over every hypothesis and every source.
class Posterior {
 public:
  void collect_sources(std::span<const Hypothesis> hypotheses, const OperatingPoint& point,
                       const SwingDynamics& dynamics, const Observation& observation);

  /// The probability that one loss, or with `counts_sum` all of them together, exceeds `min_mw`.
  double compute_loss_probability(double min_mw, bool counts_sum) const;

  /// Null if no hypothesis has a loss.
  const SourceEstimate* find_best_source() const;

  /// Writes the distributions of `estimate`, conditioned on `fleet`. Successive
  /// confirmations share their errors, so they never enter the filters themselves.
  void write_estimate(const FleetMeasurements& fleet, double extra_relative_sigma,
                      DeficitEstimate& estimate) const;

 private:
  /// One hypothesis with a loss.
  struct Group {
    std::size_t first_source_index = 0;
    std::size_t source_count = 0;
    ShedShare shed_share;
    Gaussian coupled_mw;  ///< Of all its losses.
    int loss_count = 0;
    GridTime last_onset;
    GridTime last_step_time;  ///< Of any event that moved the voltage or the phase.

    /// False until the newest loss has had time to show a ramp after its phase spike.
    bool is_newest_loss_proven = false;

    Gaussian compute_confirmed_share(const ShedConfirmation& confirmation,
                                     const SourceEstimate& source) const;
  };

  std::span<const SourceEstimate> get_sources(const Group& group) const {
    return std::span(sources_).subspan(group.first_source_index, group.source_count);
  }

  /// Returns the weight of its sources. `total_weight` is that of the more probable hypotheses.
  double add_group(const Hypothesis& hypothesis, const TrackedLoss& tracked, double total_weight);

  bool can_use(const ShedConfirmation& confirmation) const;

  std::vector<Group> groups_;  ///< The most probable is first.
  SourceList sources_;         ///< With posterior probabilities as weights.
  double no_loss_probability_ = 1;
};

}  // namespace zomara
