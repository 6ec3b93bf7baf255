#pragma once

#include "ops/import/import_notes.hpp"
#include "ops/import/power_flow_case.hpp"

namespace zomara {

/// Replaces the typical values of `unit` by `dynamics`, which are on `base_mva`. The result is on
/// the unit's rating, and within the limits of units.csv.
void apply_case_dynamics(const CaseDynamics& dynamics, double base_mva, Unit& unit,
                         ImportNotes& notes);

}  // namespace zomara
