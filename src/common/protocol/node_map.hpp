#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "common/core/ids.hpp"

namespace zomara {

/// A map that indexes arrays, because node indexes are dense. A lookup costs one cache miss. An
/// array spans only the indexes from the lowest to the highest, as of one host's relays.
template <typename Value>
class NodeMap {
 public:
  Value& add_value(NodeId node) {
    auto& [first_index, values] = ranges_.at(to_index(node.role));
    if (values.empty()) {
      first_index = node.index;
    } else if (node.index < first_index) {
      // The array at least doubles, so descending indexes take linear time.
      const std::size_t count =
          std::min(first_index, std::max(first_index - node.index, values.size()));
      std::vector<std::optional<Value>> extended(count + values.size());
      std::ranges::move(values, extended.begin() + count);
      values = std::move(extended);
      first_index -= count;
    }
    const std::size_t offset = node.index - first_index;
    values.resize(std::max(values.size(), offset + 1));
    return values[offset].emplace(Value{});
  }

  /// `node` may hold any bits. Returns null if it was not added.
  Value* find_value(NodeId node) {
    if (to_index(node.role) >= role_count) {
      return nullptr;
    }
    auto& [first_index, values] = ranges_[to_index(node.role)];
    const std::size_t offset = node.index - first_index;  // A lower index wraps around.
    return offset < values.size() && values[offset] ? &*values[offset] : nullptr;
  }

 private:
  struct Range {
    std::size_t first_index = 0;
    std::vector<std::optional<Value>> values;
  };

  std::array<Range, role_count> ranges_;
};

}  // namespace zomara
