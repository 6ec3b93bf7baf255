#pragma once

#include <optional>

#include "common/core/grid.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// Returns the committed estimate as it applies to `grid`, or the nameplate prior if there is none.
stored::Inertia get_inertia_or_prior(const Grid& grid,
                                     const std::optional<stored::Inertia>& inertia);

/// Records in `inertia` that its factors refer to `grid`.
void set_nameplates(const Grid& grid, stored::Inertia& inertia);

}  // namespace zomara
