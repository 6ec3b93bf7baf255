#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/core/ids.hpp"

namespace zomara {

/// A map that indexes arrays, because node indexes are dense. A lookup costs one cache miss.
template <typename Value>
class NodeMap {
 public:
  Value& add_value(NodeId node) {
    std::vector<std::optional<Value>>& values = values_by_role_.at(to_index(node.role));
    if (values.size() <= node.index) {
      values.resize(node.index + 1);
    }
    return values[node.index].emplace(Value{});
  }

  /// `node` may hold any bits. Returns null if it was not added.
  Value* find_value(NodeId node) {
    if (to_index(node.role) >= role_count) {
      return nullptr;
    }
    std::vector<std::optional<Value>>& values = values_by_role_[to_index(node.role)];
    return node.index < values.size() && values[node.index] ? &*values[node.index] : nullptr;
  }

 private:
  std::array<std::vector<std::optional<Value>>, role_count> values_by_role_;
};

}  // namespace zomara
