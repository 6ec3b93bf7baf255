#pragma once

#include "relay/estimation/posterior.hpp"

namespace zomara {

// The two tests that a loss must pass before any breaker opens for it.

/// True if the trace of the most probable hypothesis has the form of a loss. It needs no posterior,
/// which is costly. `has_ramp` is the verdict of `RampDetector`.
bool has_loss_pattern(const SampleContext& context, const Hypothesis& best, bool has_ramp);

/// True if the loss is too large to be load switching. With `counts_sum`, several steps may add up.
bool is_loss_certain(const SampleContext& context, const Hypothesis& best,
                     const Posterior& posterior, bool counts_sum);

}  // namespace zomara
