#pragma once

#include <cstddef>
#include <thread>

namespace zomara {

/// Backs the process's further allocations with transparent huge pages, if the kernel has them. A
/// study or a large concentrator visits tens of megabytes for each sample, and otherwise waits for
/// page-table walks.
void enable_huge_pages();

/// Gives the allocator `size` bytes, whose pages the returned thread faults in. In a virtual
/// machine a new page takes up to 2 ms for each megabyte. If the kernel refuses, the heap grows as
/// usual.
[[nodiscard]] std::jthread reserve_heap(std::size_t size);

}  // namespace zomara
