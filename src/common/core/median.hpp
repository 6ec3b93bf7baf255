#pragma once

#include <algorithm>
#include <span>

namespace zomara {

/// Returns the upper median, and reorders `values`, which must not be empty.
template <typename Value>
Value select_median(std::span<Value> values) {
  const auto middle = values.begin() + values.size() / 2;
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

}  // namespace zomara
