#include "common/allocator/huge_pages.hpp"

#ifdef ZOMARA_HAS_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>

#include <memory>
#endif

namespace zomara {

void enable_huge_pages() {
#ifdef ZOMARA_HAS_MIMALLOC
  mi_option_enable(mi_option_large_os_pages);
  // The kernel would clear 2 MB for each matrix that a model build allocates again.
  mi_option_disable(mi_option_allow_decommit);
#endif
}

std::jthread reserve_heap([[maybe_unused]] std::size_t size) {
#ifdef ZOMARA_HAS_MIMALLOC
  constexpr std::size_t block_size = 32 << 20;  // mimalloc's unit, and its alignment.
  size = (size + block_size - 1) / block_size * block_size;
  std::size_t mapped_size = size + block_size;
  void* start =
      mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) {
    return {};
  }
  std::align(block_size, size, start, mapped_size);
  madvise(start, size, MADV_HUGEPAGE);
  if (mi_manage_os_memory(start, size, /*is_committed=*/true, /*is_large=*/false, /*is_zero=*/true,
                          /*numa_node=*/-1)) {
    return std::jthread([start, size](const std::stop_token& stop) {
      // Each call holds a lock that other threads need to map memory.
      constexpr std::size_t step_size = 2 << 20;
      for (std::size_t offset = 0; offset < size && !stop.stop_requested(); offset += step_size) {
        madvise(static_cast<char*>(start) + offset, step_size, MADV_POPULATE_WRITE);
      }
    });
  }
#endif
  return {};
}

}  // namespace zomara
