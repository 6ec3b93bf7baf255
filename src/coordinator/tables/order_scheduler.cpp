#include "coordinator/tables/order_scheduler.hpp"

#include <algorithm>

#include "coordinator/tables/ranking.hpp"
#include "coordinator/tables/shadow_settings.hpp"

namespace zomara {
namespace {

/// A relay can latch a table this long after the onset, and needs the order that was active then.
constexpr Duration superseded_order_lifetime = 1500ms;

bool has_same_content(stored::Order order, const stored::Order& other) {
  order.set_order_id(other.order_id());
  order.set_activation_ns(other.activation_ns());
  return order.SerializeAsString() == other.SerializeAsString();
}

}  // namespace

std::optional<stored::Order> OrderScheduler::plan_order(const Grid& grid,
                                                        const SystemOptions& options,
                                                        const CommittedState& state, GridTime now) {
  if (state.tables.orders.empty()) {
    stored::Order order = compute_order(grid, state.settings, now);
    add_shadowed_feeders(options, state.settings, order);
    order.set_order_id(1);
    order.clear_activation_ns();
    return order;
  }
  const stored::Order& newest = state.tables.orders.back();
  const GridTime activation_time = now + activation_delay;
  if (activation_time - to_grid_time(newest.activation_ns()) < min_order_interval) {
    return std::nullopt;
  }
  const std::tuple inputs(state.settings.revision(), get_rotation(state.settings, activation_time),
                          list_blocked_feeders(state.settings, activation_time));
  if (std::exchange(inputs_, inputs) == inputs) {
    return std::nullopt;
  }
  stored::Order order = compute_order(grid, state.settings, activation_time);
  add_shadowed_feeders(options, state.settings, order);
  order.set_order_id(newest.order_id() + 1);
  return has_same_content(order, newest) ? std::nullopt : std::optional(std::move(order));
}

std::vector<const stored::Order*> list_live_orders(const TableArchive& tables, GridTime now) {
  std::vector<const stored::Order*> orders;
  for (auto order = tables.orders.rbegin(); order != tables.orders.rend(); ++order) {
    orders.push_back(&*order);
    if (to_grid_time(order->activation_ns()) <= now - superseded_order_lifetime) {
      break;
    }
  }
  std::ranges::reverse(orders);
  return orders;
}

}  // namespace zomara
