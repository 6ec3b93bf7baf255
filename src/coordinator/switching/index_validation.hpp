#pragma once

#include <cstddef>
#include <string_view>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"

namespace zomara {

inline void validate_index(std::string_view name, std::size_t index, std::size_t count) {
  if (index >= count) {
    throw InputError("{0} index {1} is outside the grid, which has {2} {0}s", name, index, count);
  }
}

template <typename Feeders>
void validate_feeders(const Feeders& feeders, const Grid& grid) {
  for (const auto feeder : feeders) {
    validate_index("feeder", static_cast<std::size_t>(feeder), grid.feeders.size());
  }
}

}  // namespace zomara
