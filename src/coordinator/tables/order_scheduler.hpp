#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "coordinator/state/committed_state.hpp"

namespace zomara {

/// Changes closer together than this share an order. That bounds the orders in a table, and each
/// change still activates within 35 s.
inline constexpr Duration min_order_interval = 3s;

/// Turns changes of settings, expiring inhibits and periodic rotation into orders.
class OrderScheduler {
 public:
  /// Returns the order that a table planned at `now` introduces, if one is due. The caller must
  /// commit it, or discard this scheduler.
  std::optional<stored::Order> plan_order(const Grid& grid, const SystemOptions& options,
                                          const CommittedState& state, GridTime now);

 private:
  /// The settings revision, rotation and blocked feeders that the newest order reflects.
  std::optional<std::tuple<std::uint64_t, std::uint64_t, std::vector<std::uint32_t>>> inputs_;
};

/// Returns the committed orders that a table planned at `now` carries, oldest first.
std::vector<const stored::Order*> list_live_orders(const TableArchive& tables, GridTime now);

}  // namespace zomara
