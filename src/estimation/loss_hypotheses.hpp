#pragma once

#include <vector>

#include "estimation/hypothesis.hpp"

namespace zomara {

/// Appends a child of `parent` for each source that a loss in the newest sample period could have:
/// a unit at its tabled output, a unit at another output, or no unit, by region and size.
/// `step_mw` is the loss in coupled MW. Without it, the loss may also be a few periods old.
void add_loss_hypotheses(const SampleContext& context, const Hypothesis& parent,
                         std::optional<Gaussian> step_mw, std::vector<Hypothesis>& children);

}  // namespace zomara
