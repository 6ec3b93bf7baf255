#pragma once

#include <span>

#include "model/signatures/response_codec.hpp"
#include "model/training/event_trials.hpp"

namespace zomara {

/// Fewer trials than this cannot determine a response.
inline constexpr int min_trial_count = factor_count + 4;

/// The share of one bus of the equivalent in what a relay measures, by trial.
struct TrialWeights {
  Eigen::Index bus = 0;
  Eigen::VectorXf weights;
};

/// Regresses the weighted sum of the traces at `buses` on the size, and on the principal components
/// of the rest. `trials` has at least `min_trial_count` that did not fail, of about `mean_mw`.
IncidentResponse fit_response(const EventTrials& trials, std::span<const TrialWeights> buses,
                              float mean_mw, RowPrecision precision);

}  // namespace zomara
