#pragma once

#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include <boost/random/normal_distribution.hpp>

namespace zomara {

/// A seeded generator (SplitMix64) whose draws do not depend on the standard library.
/// It is not for keys or tokens.
class Random {
 public:
  using result_type = std::uint64_t;

  /// Each `stream` of one `seed` is an independent sequence.
  explicit Random(std::uint64_t seed, std::uint64_t stream = 0)
      : state_(mix_bits(mix_bits(seed + increment) + stream)) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  result_type operator()() { return mix_bits(state_ += increment); }

  double draw_uniform(double low = 0, double high = 1) {
    return low + (high - low) * static_cast<double>((*this)() >> 11) * 0x1p-53;
  }

  double draw_normal() { return boost::random::normal_distribution<double>()(*this); }

  bool draw_bernoulli(double probability) { return draw_uniform() < probability; }

  /// Returns a value in [0, count).
  std::size_t draw_index(std::size_t count) { return (*this)() % count; }

  template <typename Item>
  void shuffle(std::vector<Item>& items) {
    for (std::size_t count = items.size(); count > 1; --count) {
      std::swap(items[count - 1], items[draw_index(count)]);
    }
  }

 private:
  static constexpr std::uint64_t increment = 0x9e3779b97f4a7c15;

  static constexpr std::uint64_t mix_bits(std::uint64_t value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  std::uint64_t state_;
};

}  // namespace zomara
