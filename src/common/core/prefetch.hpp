#pragma once

#include <array>
#include <cstddef>
#include <span>

namespace zomara {

[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // g++ deletes a function or a loop that only prefetches.
}

/// Starts loading every cache line of `bytes`.
[[gnu::always_inline]] inline void prefetch_bytes(std::span<const std::byte> bytes) {
  constexpr std::size_t cache_line_size = 64;
  for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_size) {
    prefetch_line(&bytes[offset]);
  }
  if (!bytes.empty()) {
    __builtin_prefetch(&bytes.back());
  }
}

/// Calls `visit(item)` for each of `items` in order, and `prefetch(item)` a few items earlier. The
/// cache misses of those few then overlap.
template <typename Items, typename Prefetch, typename Visit>
void visit_with_prefetch(const Items& items, Prefetch prefetch, Visit visit) {
  constexpr std::ptrdiff_t distance = 6;
  const auto count = std::ssize(items);
  for (std::ptrdiff_t index = -distance; index < count; ++index) {
    if (index + distance < count) {
      prefetch(*(items.begin() + (index + distance)));
    }
    if (index >= 0) {
      visit(*(items.begin() + index));
    }
  }
}

/// The memory that a relay used for its last sample. That memory leaves the cache before the next
/// sample, and each pointer in it then costs one miss after another. A study prefetches the next
/// relay's list, which overlaps those misses (journal/virtual-time.md). The addresses are never
/// dereferenced, so they may be stale.
class PrefetchList {
 public:
  void prefetch_ranges() const {
    for (std::size_t index = 0; index < count_; ++index) {
      prefetch_bytes(ranges_[index]);
    }
  }

  /// Replaces the list with the memory that `function` passes to `prefetch_range`.
  template <typename Function>
  void record_ranges(Function function) {
    struct RecordingGuard {
      ~RecordingGuard() { recording_list = nullptr; }
    } guard;
    count_ = 0;
    recording_list = this;
    function();
  }

  /// Prefetches `bytes` at once unless a list of this thread records them.
  static void add_range(std::span<const std::byte> bytes) {
    PrefetchList* list = recording_list;
    if (list != nullptr && list->count_ < list->ranges_.size()) {
      list->ranges_[list->count_++] = bytes;
    } else {
      prefetch_bytes(bytes);
    }
  }

 private:
  static inline thread_local PrefetchList* recording_list = nullptr;

  std::size_t count_ = 0;
  std::array<std::span<const std::byte>, 31> ranges_;
};

template <typename Range>
void prefetch_range(const Range& range) {
  PrefetchList::add_range(std::as_bytes(std::span(range)));
}

template <typename Object>
void prefetch_object(const Object& object) {
  prefetch_range(std::span(&object, 1));
}

}  // namespace zomara
