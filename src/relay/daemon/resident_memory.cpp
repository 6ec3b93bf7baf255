#include "relay/daemon/resident_memory.hpp"

#include <malloc.h>
#include <sys/mman.h>

#include <cstring>
#include <memory>

namespace zomara {

void make_memory_resident(std::size_t heap_size) {
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_MAX, 0);
  // The first two threads to start, which read the disk, get their own arenas. Later ones share the
  // resident heap.
  mallopt(M_ARENA_MAX, 3);
  prefault_heap(heap_size);
  mlockall(MCL_CURRENT);
}

void prefault_heap(std::size_t size) {
  const auto reserve = std::make_unique_for_overwrite<char[]>(size);
  explicit_bzero(reserve.get(), size);
}

}  // namespace zomara
