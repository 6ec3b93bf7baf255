#pragma once

#include <span>

#include "model/ac/operating_point.hpp"
#include "model/training/loss_simulation.hpp"

namespace zomara {

/// Applies each of `losses` to its grid in `cases`, and sets its `values` to the samples of a
/// phasor filter over `window_s`. They stay empty if the case has no power flow or ends in a
/// blackout.
void measure_losses(std::span<const AcCase> cases, const wire::Hypothesis& hypothesis,
                    double window_s, std::span<SimulatedLoss> losses);

}  // namespace zomara
