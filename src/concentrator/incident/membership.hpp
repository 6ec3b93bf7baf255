#pragma once

#include <span>
#include <vector>

#include "common/core/time.hpp"
#include "common/protocol/incident.pb.h"

namespace zomara {

/// Returns the concentrators that are heard but must count as absent, so that the others have
/// current tables and all hear each other. `loads` is by concentrator, and null for one that is not
/// heard. Every concentrator that remains computes the same remainder.
std::vector<std::uint32_t> list_excluded_concentrators(
    std::span<const wire::ShardLoad* const> loads);

/// The `ShardLoad::history_s` at `last` of a concentrator that had `history_s` at `first`, and no
/// gap since. It counts the clock's seconds that have begun, so equal histories grow together.
std::uint32_t extend_history_s(std::uint32_t history_s, GridTime first, GridTime last);

}  // namespace zomara
