#pragma once

#include "relay/estimation/hypothesis.hpp"

namespace zomara {

/// Costs far less than `apply_sample`, so a hypothesis that does not fit can be dropped first.
SampleFit fit_sample(const SampleContext& context, const Hypothesis& hypothesis);

/// Completes the period: applies the fitted shed load and conditions the filter on the sample.
void apply_sample(const SampleContext& context, Hypothesis& hypothesis);

}  // namespace zomara
