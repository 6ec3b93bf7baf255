#pragma once

#include "common/core/time.hpp"

namespace zomara {

/// A relay's table has certainly expired this long after the report that the table echoes. An order
/// is therefore in every table for this long before it becomes active.
inline constexpr Duration table_max_age = 30s;

}  // namespace zomara
