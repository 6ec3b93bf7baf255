#include "coordinator/state/table_archive.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

constexpr double steps_per_mw = 1e4;
constexpr double max_step_count = 1e8;
constexpr std::int32_t state_mask = 3;
constexpr std::int32_t estimated_bit = 4;
constexpr int flag_bit_count = 3;

std::uint64_t get_rows_version(const stored::TableRows& rows) {
  return get_last_version(rows.header());
}

bool has_version(const wire::TableHeader& header, TableVersion version) {
  return header.version() <= to_index(version) && to_index(version) <= get_last_version(header);
}

int get_order_index(const stored::TableRows& rows, TableVersion version) {
  return static_cast<int>(to_index(version) - rows.header().version());
}

}  // namespace

std::int32_t encode_row(const FeederRow& row) {
  double step_count =
      std::clamp(std::round(row.load_mw * steps_per_mw), -max_step_count, max_step_count);
  if (step_count == 0 && row.load_mw > 0) {
    step_count = 1;
  }
  return static_cast<std::int32_t>(step_count) << flag_bit_count |
         (row.is_estimated ? estimated_bit : 0) | row.state;
}

FeederRow decode_row(std::int32_t encoded) {
  return {static_cast<wire::FeederState>(encoded & state_mask), (encoded & estimated_bit) != 0,
          (encoded >> flag_bit_count) / steps_per_mw};
}

std::vector<FeederId> list_backup_only_feeders(const stored::TableRows& table) {
  std::vector<FeederId> feeders;
  auto remaining_ms = table.silent_remaining_ms().begin();
  for (int index = 0; remaining_ms != table.silent_remaining_ms().end(); ++index) {
    if (decode_row(table.rows(index)).state == wire::FEEDER_SILENT && *remaining_ms++ == 0) {
      feeders.push_back(to_id<FeederId>(index));
    }
  }
  return feeders;
}

std::uint64_t get_last_version(const wire::TableHeader& header) {
  return header.version() + header.orders_size() - 1;
}

Ranking build_ranking(const stored::TableRows& rows, const stored::Order& order) {
  Ranking ranking;
  ranking.reserve(order.feeders_size());
  auto feeder = order.feeders().begin();
  for (const stored::PriceLevel& level : order.price_levels()) {
    for (std::uint32_t index = 0; index < level.feeder_count(); ++index, ++feeder) {
      const int row_index = static_cast<int>(*feeder);
      FeederRow row = row_index < rows.rows_size() ? decode_row(rows.rows(row_index)) : FeederRow();
      if (std::ranges::binary_search(order.blocked_feeders(), *feeder)) {
        row.state = wire::FEEDER_DISARMED;
      }
      ranking.push_back({FeederId{*feeder}, row.state, row.load_mw, level.continuity_price()});
      if (std::ranges::binary_search(order.shadowed_feeders(), *feeder)) {
        ranking.back().shadow_state = std::exchange(ranking.back().state, wire::FEEDER_DISARMED);
      }
    }
  }
  return ranking;
}

std::vector<CommittedVersion> TableArchive::list_versions(TableVersion after) const {
  auto record = std::ranges::partition_point(records, [&](const stored::TableRecord& candidate) {
    return get_last_version(candidate.header()) <= to_index(after);
  });
  std::vector<CommittedVersion> versions;
  for (; record != records.end(); ++record) {
    for (const wire::OrderHeader& order : record->header().orders()) {
      if (order.version() > to_index(after)) {
        versions.push_back({TableVersion{order.version()},
                            to_grid_time(record->header().measured_ns()),
                            to_grid_time(record->committed_ns())});
      }
    }
  }
  return versions;
}

bool TableArchive::is_unknown_version(TableVersion version) const {
  const auto later = std::ranges::partition_point(records, [&](const stored::TableRecord& record) {
    return record.header().version() <= to_index(version);
  });
  return to_index(version) > get_newest_version() ||
         (later != records.begin() && !has_version(std::prev(later)->header(), version));
}

const stored::TableRecord* TableArchive::find_record(GridTime time) const {
  const auto later = std::ranges::upper_bound(records, to_nanoseconds(time), {},
                                              &stored::TableRecord::committed_ns);
  return later == records.begin() ? nullptr : &*std::prev(later);
}

TableVersion TableArchive::find_version(GridTime time) const {
  const stored::TableRecord* record = find_record(time);
  return TableVersion{record ? get_active_order(record->header(), time).version() : 0};
}

std::optional<Ranking> TableArchive::find_ranking(TableVersion version) const {
  if (const stored::TableRows* table = find_recent_rows(version)) {
    const wire::OrderHeader& header = table->header().orders(get_order_index(*table, version));
    if (const stored::Order* order = find_order(header.order_id())) {
      return build_ranking(*table, *order);
    }
  }
  if (const stored::PinnedTable* table = find_pinned_table(version)) {
    return build_ranking(table->rows(), table->orders(get_order_index(table->rows(), version)));
  }
  return std::nullopt;
}

Ranking TableArchive::get_current_ranking(GridTime now) const {
  if (rows.empty()) {
    return {};
  }
  return find_ranking(TableVersion{get_active_order(rows.back().header(), now).version()})
      .value_or(Ranking());
}

const stored::TableRows* TableArchive::find_recent_rows(TableVersion version) const {
  const auto match = std::ranges::lower_bound(rows, to_index(version), {}, get_rows_version);
  return match != rows.end() && has_version(match->header(), version) ? &*match : nullptr;
}

const stored::PinnedTable* TableArchive::find_pinned_table(TableVersion version) const {
  const auto match = std::ranges::find_if(pinned_tables, [&](const stored::PinnedTable& table) {
    return has_version(table.rows().header(), version);
  });
  return match == pinned_tables.end() ? nullptr : &*match;
}

const stored::Order* TableArchive::find_order(std::uint64_t order_id) const {
  const auto match = std::ranges::lower_bound(orders, order_id, {}, &stored::Order::order_id);
  return match != orders.end() && match->order_id() == order_id ? &*match : nullptr;
}

}  // namespace zomara
