#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>

namespace zomara {

/// A larger file is sparse, and its users allocate the pages that they need.
inline constexpr std::size_t max_allocated_file_size = 512 << 10;

/// Allocates these bytes of a mapped file now. Their first use would otherwise raise SIGBUS if the
/// file system has become full. Throws `InputError`.
void allocate_shared_pages(void* start, std::size_t size);

/// Maps `size` bytes of `path`, which it creates with zeros if needed, so processes may start in
/// any order. The first 8 bytes hold `version`. Throws `InputError` if the file has another one.
std::shared_ptr<void> map_shared_bytes(const std::filesystem::path& path, std::size_t size,
                                       std::uint64_t version);

/// `Layout` starts with a 64-bit `version`, holds only lock-free atomics and is valid as all zeros.
template <typename Layout>
std::shared_ptr<Layout> map_shared_file(const std::filesystem::path& path) {
  static_assert(offsetof(Layout, version) == 0 && std::atomic<std::uint64_t>::is_always_lock_free);
  return std::static_pointer_cast<Layout>(
      map_shared_bytes(path, sizeof(Layout), Layout::current_version));
}

}  // namespace zomara
