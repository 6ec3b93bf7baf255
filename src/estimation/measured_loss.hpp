#pragma once

#include "estimation/loss_hypotheses.hpp"

namespace zomara {

/// Coupled MW that may have been shed in a period whose voltage step has another cause as well.
Gaussian compute_hidden_shed_prior(const SampleContext& context, const Hypothesis& parent);

/// Appends the losses that explain the sample's voltage step and phase spike, with any load shed in
/// the same period. Returns false if the two do not agree on a loss.
bool add_measured_losses(const SampleContext& context, const Hypothesis& parent, OnsetTiming timing,
                         std::vector<Hypothesis>& children);

}  // namespace zomara
