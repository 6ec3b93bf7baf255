#pragma once

#include <cstddef>

namespace zomara {

/// Loads the program into memory and keeps `heap_size` bytes of heap there, so that the first
/// samples of an incident take no page fault and read no disk. Call it before starting a thread or
/// mapping a sparse file. The program stays pageable if it exceeds RLIMIT_MEMLOCK.
void make_memory_resident(std::size_t heap_size);

/// After `make_memory_resident`, lets the next `size` bytes be allocated without a page fault.
void prefault_heap(std::size_t size);

}  // namespace zomara
