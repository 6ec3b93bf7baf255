#pragma once

#include <cstddef>

namespace zomara {

/// Each SCADA master has one `wire::EventCursor` in the store's head, which every write carries.
inline constexpr std::size_t max_master_count = 16;

}  // namespace zomara
