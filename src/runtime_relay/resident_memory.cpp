#include "runtime_relay/resident_memory.hpp"

#include <linux/mman.h>
#include <malloc.h>
#include <sys/mman.h>

#include <cstring>
#include <memory>

// The linker defines both.
extern char program_start[] asm("__executable_start");
extern char program_end[] asm("edata");

namespace zomara {
namespace {

/// With huge pages, a relay that wakes takes no TLB miss for code, and a kernel scan of the shared
/// program reads one page table entry in each process instead of 512. It needs the link options in
/// apps/zomara-relay, and has no effect on a kernel or file system without huge pages for files.
void map_program_with_huge_pages() {
  constexpr std::size_t huge_page_size = 2 << 20;
  const std::size_t size = (program_end - program_start) / huge_page_size * huge_page_size;
  madvise(program_start, size, MADV_HUGEPAGE);
  madvise(program_start, size, MADV_COLLAPSE);
}

}  // namespace

void make_memory_resident(std::size_t heap_size) {
  map_program_with_huge_pages();
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_MAX, 0);
  // The first thread to start, the disk's, gets its own arena. Later ones share the resident heap.
  mallopt(M_ARENA_MAX, 2);
  const auto reserve = std::make_unique_for_overwrite<char[]>(heap_size);
  explicit_bzero(reserve.get(), heap_size);
  mlockall(MCL_CURRENT);
}

}  // namespace zomara
