#pragma once

namespace zomara {

/// Locks the program in memory, so that a trip reads no disk, and keeps freed memory until
/// `release_free_memory`. Call it before starting a thread or mapping a sparse file. The program
/// stays pageable if it exceeds RLIMIT_MEMLOCK.
void make_memory_resident();

/// Returns the heap's free pages to the kernel.
void release_free_memory();

}  // namespace zomara
