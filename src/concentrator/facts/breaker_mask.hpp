#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <iterator>

namespace zomara {

/// Whether `mask` has the breaker at `breaker_index` of its substation.
constexpr bool has_breaker(std::uint64_t mask, std::size_t breaker_index) {
  return (mask >> breaker_index & 1) != 0;
}

/// The breakers of `mask` below `breaker_count`, ascending, for a range-based `for` loop.
class BreakerRange {
 public:
  BreakerRange(std::uint64_t mask, std::size_t breaker_count)
      : mask_(breaker_count < 64 ? mask & ((std::uint64_t{1} << breaker_count) - 1) : mask) {}

  BreakerRange begin() const { return *this; }
  static std::default_sentinel_t end() { return {}; }

  std::size_t operator*() const { return std::countr_zero(mask_); }
  void operator++() { mask_ &= mask_ - 1; }
  bool operator==(std::default_sentinel_t /*end*/) const { return mask_ == 0; }

 private:
  std::uint64_t mask_;
};

}  // namespace zomara
