#pragma once

#include "common/core/grid.hpp"
#include "common/core/options.hpp"

namespace zomara {

/// The governors' response within the steady band, without the unit that gives the most.
/// `reserve_credit` subtracts a share of it from a cut.
double compute_dependable_reserve_mw(const Grid& grid, const SystemOptions& options,
                                     const UnitOutputs& outputs_mw);

}  // namespace zomara
