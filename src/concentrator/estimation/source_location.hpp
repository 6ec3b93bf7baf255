#pragma once

#include "concentrator/estimation/bus_residuals.hpp"
#include "concentrator/estimation/power_step.hpp"

namespace zomara {

/// Returns the bus of `zone` at which `step` best explains how the flows of the zone's measured
/// buses have changed, from `step.before_index` to the newest sample. The line losses of a large
/// source differ by tens of percent of its MW between adjacent buses.
std::size_t find_source_bus(const BalanceContext& context, const PowerStep& step,
                            const std::vector<std::size_t>& zone);

/// By bus: a source of `mw` in the zone that draws most of `residuals`, which are from sample
/// `before_index`.
Eigen::VectorXd place_source(const BalanceContext& context, SampleIndex before_index,
                             const BusResiduals& residuals, double mw);

}  // namespace zomara
