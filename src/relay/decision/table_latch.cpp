#include "relay/decision/table_latch.hpp"

#include <algorithm>
#include <utility>

#include "common/protocol/table_limits.hpp"
#include "relay/decision/scope.hpp"

namespace zomara {
namespace {

constexpr Duration max_superseded_age = 20s;
/// A relay with a shorter gap between two tables has not been disarmed for its silence.
constexpr Duration min_disarming_gap = table_max_age - 2s;

/// Negative inside the scope of any order.
double get_scope_distance_mw(const wire::TableHeader& header, const wire::TableRow& row) {
  // A concentrator may hold the next version, and must not wait for a relay that stays silent.
  constexpr double scope_margin = 1.03;
  double preceding_mw = std::numeric_limits<double>::infinity();
  for (const wire::RankPosition& position : row.positions()) {
    preceding_mw = std::min<double>(preceding_mw, position.preceding_mw());
  }
  return preceding_mw - scope_margin * get_scope_mw(header);
}

}  // namespace

std::uint64_t get_active_order_id(const wire::TableHeader& header, GridTime time) {
  std::uint64_t order_id = header.orders(0).order_id();
  for (const wire::OrderHeader& order : header.orders()) {
    if (order.activation_ns() <= to_nanoseconds(time)) {
      order_id = order.order_id();
    }
  }
  return order_id;
}

std::optional<int> find_order_index(const wire::TableHeader& header, std::uint64_t order_id) {
  for (int index = 0; index < header.orders_size(); ++index) {
    if (header.orders(index).order_id() == order_id) {
      return index;
    }
  }
  return std::nullopt;
}

void TableLatch::set_table(std::shared_ptr<const wire::TableHeader> header,
                           const wire::TableRow& row, MonotonicTime expiry) {
  // The first table that counts a returning relay again does not arm it. Other relays can still
  // hold the previous one, whose thresholds omit its load.
  const bool is_returning = row.state() == wire::FEEDER_SILENT && row.load_mw() > 0 &&
                            !newest_.is_fresh(expiry - min_disarming_gap);
  if (!is_returning && header->orders_size() > 0 && header->orders_size() == row.positions_size()) {
    if (newest_.header && !find_order_index(*header, newest_.header->orders(0).order_id())) {
      superseded_ = newest_;
    }
    newest_.header = std::move(header);
    newest_.row = row;
    newest_.expiry = expiry;
    newest_.offset_mw = 0;
    scope_distance_mw_ = get_scope_distance_mw(*newest_.header, row);
  }
}

void TableLatch::begin_incident(GridTime onset) {
  latched_ = newest_;
  order_id_ = latched_.header ? get_active_order_id(*latched_.header, onset) : 0;
}

void TableLatch::begin_further_loss(double shed_mw) {
  if (newest_.header != renewed_.header) {
    renewed_ = newest_;
    renewed_.offset_mw = shed_mw;
  }
}

void TableLatch::record_cut(GridTime time, double cut_mw) {
  cut_time_ = time;
  cut_mw_ = cut_mw;
}

void TableLatch::end_incident(double passed_mw) {
  if (newest_.header == latched_.header) {
    newest_.offset_mw -= passed_mw;
    scope_distance_mw_ -= cut_mw_;
  }
  latched_.header.reset();
  renewed_.header.reset();
  record_cut(distant_past, 0);
}

void TableLatch::adopt_order(std::uint64_t order_id) {
  if (latched_.header && (find_order_index(*latched_.header, order_id) ||
                          find_order_index(*newest_.header, order_id))) {
    order_id_ = order_id;
  } else if (latched_.header && superseded_.is_fresh(newest_.expiry - max_superseded_age) &&
             find_order_index(*superseded_.header, order_id)) {
    // The incident began with a loss that this relay did not see, under an order that has ended.
    latched_ = superseded_;
    order_id_ = order_id;
  }
}

std::optional<ArmedPosition> TableLatch::find_position(MonotonicTime now) const {
  for (const Table* table : {&latched_, &renewed_}) {
    if (auto position =
            table->is_fresh(now) ? find_position_in(*table, table->offset_mw) : std::nullopt) {
      return position;
    }
  }
  if (latched_.header && newest_.is_fresh(now)) {
    return find_position_in(
        newest_, accounts_for_cut(newest_) ? cut_mw_ : std::numeric_limits<double>::infinity());
  }
  return std::nullopt;
}

bool TableLatch::is_blocked(GridTime now) const {
  const std::int64_t blocked_until_ns = newest_.row.blocked_until_ns();
  return blocked_until_ns != 0 && to_nanoseconds(now) < blocked_until_ns;
}

std::optional<ArmedPosition> TableLatch::find_position_in(const Table& table,
                                                          double offset_mw) const {
  const std::optional<int> index = find_order_index(*table.header, order_id_);
  // Other relays may already hold the version that arms a feeder which has just been restored.
  const bool was_open = open_time_ > to_grid_time(table.header->measured_ns()) - 1s;
  if (!index || (table.row.state() == wire::FEEDER_DISARMED && !was_open) ||
      table.row.positions(*index).is_blocked()) {
    return std::nullopt;
  }
  const wire::RankPosition& position = table.row.positions(*index);
  return ArmedPosition{.header = table.header.get(),
                       .version = TableVersion{table.header->orders(*index).version()},
                       .order_id = order_id_,
                       .rank = position.rank(),
                       .preceding_mw = std::max(0.0, position.preceding_mw() + offset_mw),
                       .load_mw = table.row.load_mw(),
                       .is_latched = &table != &newest_};
}

bool TableLatch::accounts_for_cut(const Table& table) const {
  return to_grid_time(table.header->measured_ns()) > cut_time_ + notice_lifetime;
}

}  // namespace zomara
