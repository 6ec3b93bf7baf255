#pragma once

#include "concentrator/estimation/bus_residuals.hpp"
#include "concentrator/estimation/power_step.hpp"

namespace zomara {

/// The jump of `step`, which has a `likely_bus`, changes the MW and Mvar of the metered units, and
/// the phasors with them. That measures the lines' impedance, whatever the source's own Mvar was.
/// Returns nothing if a sample is missing, or no zone has only metered units.
std::optional<ResistanceRatio> measure_line_resistance(const BalanceContext& context,
                                                       const PowerStep& step);

}  // namespace zomara
