#pragma once

#include "relay/estimation/apparent_size.hpp"

namespace zomara {

/// One wide estimate that stands for every source.
SourceEstimate make_unknown_source(const SwingFilter& filter, const Loss& loss, double probability);

/// Appends an estimate for each source that the loss could have: a unit at its tabled output or at
/// another, a unit that is starting, several units, or no unit. It omits those under `min_weight`,
/// and those far less probable than the others.
void estimate_sources(const TrackedLoss& tracked, double min_weight, SourceList& sources);

}  // namespace zomara
