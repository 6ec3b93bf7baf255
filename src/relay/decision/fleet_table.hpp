#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/core/ids.hpp"
#include "common/protocol/table.pb.h"
#include "relay/decision/timing.hpp"

namespace zomara {

/// One feeder in a concentrator's copy of the table.
struct TabledFeeder {
  std::uint32_t rank = 0;  ///< In the latched order; 0 if unknown.
  bool is_blocked = false;
  bool is_disarmed = true;
  double load_mw = 0;                     ///< From the newest table that did not disarm it.
  GridTime armed_time = distant_past;     ///< When that table was planned.
  GridTime first_planned = distant_past;  ///< The start of its unbroken sequence of rows.
  GridTime last_planned = distant_past;

  /// A feeder that was disarmed since `onset` may still act on the table that it latched.
  bool can_open(GridTime onset) const {
    return !is_blocked && (!is_disarmed || armed_time >= onset - 2s);
  }
};

/// A concentrator's copy of the whole fleet's table rows.
class FleetTable {
 public:
  explicit FleetTable(std::size_t feeder_count);

  /// Keeps `row`, which is part of `slice`, if it is valid and new. The feeder's breaker was last
  /// read as open at `open_time`.
  void add_row(const std::shared_ptr<const wire::TableSlice>& slice, const wire::TableRow& row,
               GridTime open_time);

  /// Fixes the ranks to those of `order_id`. Loads still follow new tables.
  void latch_order(std::uint64_t order_id);
  std::uint64_t get_order_id() const { return order_id_; }

  /// The newest header, or an empty one.
  const wire::TableHeader& get_header() const { return newest_slice_->header(); }

  const TabledFeeder& operator[](FeederId feeder) const { return feeders_[to_index(feeder)]; }

  /// Indexed by rank; empty where no row has that rank.
  const std::vector<std::optional<FeederId>>& get_ranking() const { return ranking_; }

 private:
  struct Source {
    std::shared_ptr<const wire::TableSlice> slice;
    const wire::TableRow* row = nullptr;
  };

  void assign_rank(std::uint32_t feeder_index);

  std::vector<TabledFeeder> feeders_;
  std::vector<Source> sources_;
  std::vector<std::optional<FeederId>> ranking_;
  std::shared_ptr<const wire::TableSlice> newest_slice_ = std::make_shared<wire::TableSlice>();
  std::uint64_t order_id_ = 0;
};

}  // namespace zomara
