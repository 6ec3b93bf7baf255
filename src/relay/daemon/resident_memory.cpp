#include "relay/daemon/resident_memory.hpp"

#include <malloc.h>
#include <sys/mman.h>

#include <cstddef>

// The linker defines these bounds of the program's code and constants.
extern "C" const char __executable_start[];  // NOLINT(*-reserved-identifier,*-c-arrays,*-naming)
extern "C" const char __data_start[];        // NOLINT(*-reserved-identifier,*-c-arrays,*-naming)

namespace zomara {

void make_memory_resident() {
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_MAX, 0);
  // The first two threads to start, which read the disk, get their own arenas. Later ones share the
  // main one.
  mallopt(M_ARENA_MAX, 3);
  // Most of the stack and of the static data is never used, so only its pages in use are locked.
  mlockall(MCL_CURRENT | MCL_ONFAULT);
  mlock(__executable_start, __data_start - __executable_start);
}

void release_free_memory() {
  // A round, its commands and their log records fit in this.
  constexpr std::size_t reserve_size = 32 << 10;
  malloc_trim(reserve_size);
}

}  // namespace zomara
