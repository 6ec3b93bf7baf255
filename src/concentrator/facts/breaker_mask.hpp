#pragma once

#include <cstddef>
#include <cstdint>

namespace zomara {

/// Whether `mask` has the breaker at `breaker_index` of its substation.
constexpr bool has_breaker(std::uint64_t mask, std::size_t breaker_index) {
  return (mask >> breaker_index & 1) != 0;
}

}  // namespace zomara
