#pragma once

#include <algorithm>
#include <optional>

#include "common/core/time.hpp"
#include "common/protocol/table.pb.h"

namespace zomara {

/// Returns the order in force at `time`. `header` has at least one.
inline const wire::OrderHeader& get_active_order(const wire::TableHeader& header, GridTime time) {
  int index = header.orders_size() - 1;
  while (index > 0 && to_grid_time(header.orders(index).activation_ns()) > time) {
    --index;
  }
  return header.orders(index);
}

inline std::optional<int> find_order_index(const wire::TableHeader& header,
                                           std::uint64_t order_id) {
  const auto order = std::ranges::find(header.orders(), order_id, &wire::OrderHeader::order_id);
  return order == header.orders().end() ? std::nullopt
                                        : std::optional<int>(order - header.orders().begin());
}

}  // namespace zomara
