#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"
#include "common/protocol/table_orders.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// One feeder in one table.
struct FeederRow {
  wire::FeederState state = wire::FEEDER_DISARMED;
  bool is_estimated = false;  ///< The relay was not heard, so `load_mw` is an estimate.
  double load_mw = 0;
};

/// Packs a row into one integer, with the load rounded to 100 W. A positive load stays positive.
std::int32_t encode_row(const FeederRow& row);
FeederRow decode_row(std::int32_t encoded);

/// The silent feeders whose own relays can no longer act, and that only backup trip opens.
std::vector<FeederId> list_backup_only_feeders(const stored::TableRows& table);

/// A table takes one version for each of its orders, from `header.version()` to this.
std::uint64_t get_last_version(const wire::TableHeader& header);

struct CommittedVersion {
  TableVersion version{};
  GridTime measured_time;
  GridTime committed_time;
};

struct RankedFeeder {
  FeederId feeder{};
  wire::FeederState state = wire::FEEDER_DISARMED;
  double load_mw = 0;
  double continuity_price = 0;
  /// Set in shadow mode, where `state` is disarmed: the state that it would otherwise have.
  std::optional<wire::FeederState> shadow_state;

  /// What this feeder adds to the thresholds of higher ranks.
  double get_counted_mw() const {
    return state != wire::FEEDER_DISARMED && load_mw > 0 ? load_mw : 0;
  }

  /// What shadow mode removes from `get_counted_mw`.
  double get_shadowed_mw() const {
    return RankedFeeder{feeder, shadow_state.value_or(wire::FEEDER_DISARMED), load_mw}
        .get_counted_mw();
  }
};

/// Every feeder, cheapest first: the rank is the index plus 1.
using Ranking = std::vector<RankedFeeder>;

Ranking build_ranking(const stored::TableRows& rows, const stored::Order& order);

/// The retained committed tables. Each sequence is oldest first.
struct TableArchive {
  std::deque<stored::TableRecord> records;
  std::deque<stored::TableRows> rows;
  std::deque<stored::Order> orders;
  std::deque<stored::PinnedTable> pinned_tables;

  /// Returns 0 before the first table.
  std::uint64_t get_newest_version() const {
    return records.empty() ? 0 : get_last_version(records.back().header());
  }

  /// True if `version` is newer than the oldest retained one, and this store never committed it.
  bool is_unknown_version(TableVersion version) const;

  /// Returns the retained versions above `after`, ascending. They span at least an hour.
  std::vector<CommittedVersion> list_versions(TableVersion after = {}) const;

  /// Returns the version in force at `time`, or 0 if there is none.
  TableVersion find_version(GridTime time) const;

  /// Returns nothing unless `version` is recent or the event log names it.
  std::optional<Ranking> find_ranking(TableVersion version) const;

  /// Returns the newest table in the order that is active at `now`; empty before the first table.
  Ranking get_current_ranking(GridTime now) const;

  const stored::TableRecord* find_record(GridTime time) const;
  const stored::TableRows* find_recent_rows(TableVersion version) const;
  const stored::PinnedTable* find_pinned_table(TableVersion version) const;
  const stored::Order* find_order(std::uint64_t order_id) const;
};

}  // namespace zomara
