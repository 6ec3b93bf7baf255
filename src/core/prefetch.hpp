#pragma once

#include <cstddef>

namespace zomara {

/// Starts loading every cache line of `object`. A relay's state leaves the cache between samples,
/// and this overlaps misses that would otherwise come one after another (journal/virtual-time.md).
template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object& object) {
  constexpr std::size_t cache_line_size = 64;
  for (std::size_t offset = 0; offset < sizeof(Object); offset += cache_line_size) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
}

}  // namespace zomara
