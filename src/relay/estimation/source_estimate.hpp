#pragma once

#include <span>
#include <vector>

#include "relay/estimation/gaussian.hpp"
#include "relay/estimation/unit_set.hpp"

namespace zomara {

/// The true size of an incident's losses, given the source of each.
struct SourceEstimate {
  double weight = 0;  ///< Their sum is the trace's likelihood relative to the filter's own.
  Gaussian total_mw;
  /// The remaining inertia over the table's, which is the true MW for each apparent MW.
  Gaussian inertia_ratio;
  double covariance_mw = 0;  ///< Of those two.
  /// The share of the total's variance that is the error of a factor, and so is skewed upward.
  double factor_error_share = 0;
  double newest_mw = 0;
  double largest_mw = 0;  ///< The largest single loss.
  UnitSet tripped_units = 0;
  bool has_untabled_unit = false;  ///< A unit that the table lists as offline is running.

  /// The probability that the total exceeds `share` times its mean. Both must be positive.
  double compute_probability_above(double share) const;

  /// Returns the density of the measurement, and leaves the weight unchanged.
  double condition_on_total(Gaussian measured_mw);
};

/// The shed load as a share of the incident's losses, before their sources are considered.
struct ShedShare {
  Gaussian value;
  Gaussian apparent_total_mw;
  double slope_per_mw = 0;  ///< Of the regression of the share on that total.

  Gaussian condition_on(const SourceEstimate& source) const;
};

using SourceList = std::vector<SourceEstimate>;

double sum_weights(std::span<const SourceEstimate> sources);
void scale_weights(double factor, std::span<SourceEstimate> sources);

/// If the weights sum to less than 1, normalizes them and returns that sum. Otherwise returns 1.
double extract_evidence(SourceList& sources);

/// Prepares `sources` for a further loss: sorts them by weight and merges the improbable ones.
SourceList condense_sources(SourceList sources);

}  // namespace zomara
