#pragma once

#include <algorithm>
#include <bit>
#include <span>

namespace zomara {

/// Moves the values that satisfy `predicate` to the front, and returns their count.
template <typename Value, typename Predicate>
std::size_t partition_branchless(std::span<Value> values, Predicate predicate) {
  std::size_t count = 0;
  for (Value& slot : values) {
    const Value value = slot;
    slot = values[count];
    values[count] = value;
    count += static_cast<std::size_t>(predicate(value));
  }
  return count;
}

/// `std::nth_element` with no branch on a comparison. Measurements differ by their noise, so half
/// of such branches are mispredicted.
template <typename Value>
void select_nth(std::span<Value> values, std::size_t index) {
  constexpr std::size_t max_sorted_count = 12;
  for (auto depth = 2 * std::bit_width(values.size()); values.size() > max_sorted_count; --depth) {
    if (depth == 0) {
      return std::nth_element(values.begin(), values.begin() + index, values.end());
    }
    const auto [low, high] = std::minmax(values.front(), values.back());
    const Value pivot = std::max(low, std::min(values[values.size() / 2], high));
    std::size_t count = partition_branchless(values, [pivot](Value item) { return item < pivot; });
    if (index < count) {
      values = values.first(count);
      continue;
    }
    if (count == 0) {
      count = partition_branchless(values, [pivot](Value item) { return !(pivot < item); });
      if (index < count) {
        return;
      }
    }
    values = values.subspan(count);
    index -= count;
  }
  for (std::size_t end = 1; end < values.size(); ++end) {
    Value value = values[end];
    for (std::size_t position = end; position > 0; --position) {
      values[position] = std::max(value, values[position - 1]);
      value = std::min(values[position - 1], value);
    }
    values.front() = value;
  }
}

/// Returns the upper median, and reorders `values`, which must not be empty.
template <typename Value>
Value select_median(std::span<Value> values) {
  select_nth(values, values.size() / 2);
  return values[values.size() / 2];
}

}  // namespace zomara
