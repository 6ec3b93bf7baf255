#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>

namespace zomara {

/// Raises `target` to `value` if it is lower, and returns its previous value.
inline std::int64_t store_maximum(std::atomic<std::int64_t>& target, std::int64_t value) {
  std::int64_t previous = target;
  while (previous < value && !target.compare_exchange_weak(previous, value)) {
  }
  return previous;
}

/// A sequence lock for one writer in shared memory. Nobody waits: a writer that stops halfway
/// leaves the slot empty until its next write.
template <typename Value>
class SharedSlot {
 public:
  /// `stamp` is not 0, and differs from the stamps of earlier, different values.
  void write_value(std::int64_t stamp, const Value& value) {
    const auto words = std::bit_cast<Words>(value);
    stamp_.store(0, std::memory_order_relaxed);
    for (std::size_t index = 0; index < word_count; ++index) {
      words_[index].store(words[index], std::memory_order_release);
    }
    stamp_.store(stamp, std::memory_order_release);
  }

  std::int64_t get_stamp() const { return stamp_.load(std::memory_order_acquire); }

  /// Returns nothing unless the slot holds the whole value that was written with `stamp`.
  std::optional<Value> read_value(std::int64_t stamp) const {
    Words words;
    return read_prefix(stamp, words) ? std::optional(std::bit_cast<Value>(words)) : std::nullopt;
  }

  /// Like `read_value`, for only the first `words.size()` words. Returns false if it fails.
  bool read_prefix(std::int64_t stamp, std::span<std::uint64_t> words) const {
    if (stamp == 0 || get_stamp() != stamp || words.size() > word_count) {
      return false;
    }
    for (std::size_t index = 0; index < words.size(); ++index) {
      words[index] = words_[index].load(std::memory_order_acquire);
    }
    return get_stamp() == stamp;
  }

 private:
  static constexpr std::size_t word_count = sizeof(Value) / sizeof(std::uint64_t);
  using Words = std::array<std::uint64_t, word_count>;

  std::atomic<std::int64_t> stamp_;
  std::array<std::atomic<std::uint64_t>, word_count> words_;
};

}  // namespace zomara
