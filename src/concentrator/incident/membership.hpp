#pragma once

#include <span>
#include <vector>

#include "common/protocol/incident.pb.h"

namespace zomara {

/// Returns the concentrators that are heard but must count as absent, so that the others have
/// current tables and all hear each other. `loads` is by concentrator, and null for one that is not
/// heard. Every concentrator that remains computes the same remainder.
std::vector<std::uint32_t> list_excluded_concentrators(
    std::span<const wire::ShardLoad* const> loads);

}  // namespace zomara
