#pragma once

#include "relay/estimation/operating_point.hpp"
#include "relay/estimation/source_estimate.hpp"

namespace zomara {

/// The inertia before a first loss at `onset`. It is usually as tabled, but the nameplates can be
/// wrong, and a unit can have synchronized or tripped since the telemetry. `follows_imbalance` is
/// as in `Loss`.
SourceList make_initial_sources(const OperatingPoint& point, GridTime onset,
                                bool follows_imbalance);

}  // namespace zomara
