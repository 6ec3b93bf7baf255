#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>

namespace zomara {

/// Maps `size` bytes of `path`, which it creates with zeros if needed, so processes may start in
/// any order. The first 8 bytes hold `version`. Throws `InputError` if the file has another one.
std::shared_ptr<void> map_shared_bytes(const std::filesystem::path& path, std::size_t size,
                                       std::uint64_t version);

/// `Layout` starts with a 64-bit `version`, holds only lock-free atomics and is valid as all zeros.
/// The file is sparse: only pages in use take memory.
template <typename Layout>
std::shared_ptr<Layout> map_shared_file(const std::filesystem::path& path) {
  static_assert(offsetof(Layout, version) == 0 && std::atomic<std::uint64_t>::is_always_lock_free);
  return std::static_pointer_cast<Layout>(
      map_shared_bytes(path, sizeof(Layout), Layout::current_version));
}

}  // namespace zomara
