#include "relay/decision/table_latch.hpp"

#include <cmath>

#include "common/protocol/table_orders.hpp"

namespace zomara {
namespace {

/// From a trip command until a table lists the feeder as open: travel, disk, report and summary.
constexpr Duration accounting_delay = 700ms;

/// Secondary control has removed the surplus of a shed within about this time.
constexpr double fall_time_constant_s = 60;

}  // namespace

std::optional<ArmedPosition> RelayTable::find_position(MonotonicTime now,
                                                       std::uint64_t order_id) const {
  if (!is_fresh(now) || row.state() == wire::FEEDER_DISARMED) {
    return std::nullopt;
  }
  const std::optional<int> index = find_order_index(*header, order_id);
  if (!index || row.positions(*index).is_blocked()) {
    return std::nullopt;
  }
  const wire::RankPosition& position = row.positions(*index);
  return ArmedPosition{TableVersion{header->orders(*index).version()}, position.rank(),
                       position.preceding_mw(), std::max(row.load_mw(), 0.0F),
                       position.is_shadowed()};
}

std::optional<ArmedPosition> RelayTable::find_active_position(MonotonicTime now,
                                                              GridTime onset) const {
  return header ? find_position(now, get_active_order(*header, onset).order_id()) : std::nullopt;
}

void TableLatch::set_table(RelayTable table) {
  if (newest_.header && !newest_.row.positions().empty() && !table.row.positions().empty()) {
    const Duration interval(table.header->planned_ns() - newest_.header->planned_ns());
    const double decay = std::exp(-std::abs(to_seconds(interval)) / fall_time_constant_s);
    preceding_fall_mw_ =
        std::max(0.0, decay * preceding_fall_mw_ + newest_.row.positions(0).preceding_mw() -
                          table.row.positions(0).preceding_mw());
    load_fall_mw_ =
        std::max(0.0, decay * load_fall_mw_ + newest_.header->load_mw() - table.header->load_mw());
  }
  newest_ = std::move(table);
}

void TableLatch::update_latch(std::optional<GridTime> disturbance_time) {
  if (newest_.header == latched_.header) {
    return;
  }
  const GridTime planned_time = to_grid_time(newest_.header->planned_ns());
  if (!latched_.header || (planned_time > last_shed_time_ + accounting_delay &&
                           planned_time <= disturbance_time.value_or(planned_time))) {
    latched_ = newest_;
    shed_amount_mw_ = 0;
    const auto& orders = latched_.header->orders();
    first_position_ = orders.empty()
                          ? std::nullopt
                          : latched_.find_position(MonotonicTime::min(), orders[0].order_id());
    second_order_time_ = GridTime::max();
    for (int index = 1; index < orders.size(); ++index) {
      second_order_time_ =
          std::min(second_order_time_, to_grid_time(orders[index].activation_ns()));
    }
  }
}

std::optional<ArmedPosition> TableLatch::find_latched_position(MonotonicTime now,
                                                               GridTime onset) const {
  return onset < second_order_time_ && latched_.is_fresh(now)
             ? first_position_
             : latched_.find_active_position(now, onset);
}

void TableLatch::add_shed_amount(GridTime time, double mw) {
  shed_amount_mw_ += mw;
  last_shed_time_ = time;
}

}  // namespace zomara
