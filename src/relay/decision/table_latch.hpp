#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "common/core/ids.hpp"
#include "common/protocol/table.pb.h"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// A feeder's row under one order of one fresh table.
struct ArmedPosition {
  TableVersion version{};
  std::uint32_t rank = 0;
  double preceding_mw = 0;
  double load_mw = 0;
  bool is_shadowed = false;

  /// With half of the feeder's own load, so that an amount rounds to the nearest feeder.
  double get_threshold_mw() const { return preceding_mw + load_mw / 2; }
};

struct RelayTable {
  std::shared_ptr<const wire::TableHeader> header;
  wire::TableRow row;  ///< It has a position for each order of `header`.
  MonotonicTime expiry;

  bool is_fresh(MonotonicTime now) const { return header && now < expiry; }

  /// Each returns nothing if the table has expired, lacks the order or disarms the feeder.
  std::optional<ArmedPosition> find_position(MonotonicTime now, std::uint64_t order_id) const;
  std::optional<ArmedPosition> find_active_position(MonotonicTime now, GridTime onset) const;
};

/// Holds a relay's newest table, and the one against which it counts what has been shed. A version
/// planned while breakers open omits some of them, so its thresholds would shed their load twice.
class TableLatch {
 public:
  void set_table(RelayTable table);

  /// Moves to the newest table, unless it may have been planned while load was being shed.
  /// `disturbance_time` is the start of a disturbance that has not been sized yet, if there is one.
  void update_latch(std::optional<GridTime> disturbance_time);

  /// The fleet has shed, or should now shed, `mw` more of the latched table.
  void add_shed_amount(GridTime time, double mw);

  /// `RelayTable::find_active_position` for the latched table. It reads no other memory until a
  /// later order of that table activates.
  std::optional<ArmedPosition> find_latched_position(MonotonicTime now, GridTime onset) const;

  /// The load of lower ranks that recent tables show as opened, as by a manual shed.
  double get_opened_mw() const { return std::min(preceding_fall_mw_, load_fall_mw_); }

  double get_shed_amount_mw() const { return shed_amount_mw_; }
  GridTime get_last_shed_time() const { return last_shed_time_; }
  const RelayTable& get_newest() const { return newest_; }
  const RelayTable& get_latched() const { return latched_; }

 private:
  RelayTable newest_;
  RelayTable latched_;
  std::optional<ArmedPosition> first_position_;   ///< Under the first order of `latched_`.
  GridTime second_order_time_ = GridTime::max();  ///< When any later order activates.
  double shed_amount_mw_ = 0;
  GridTime last_shed_time_ = distant_past;

  // How far the tabled load has fallen recently: that of lower ranks, and that of all feeders. A
  // new order lowers only the first, and a drop of demand mostly the second.
  double preceding_fall_mw_ = 0;
  double load_fall_mw_ = 0;
};

}  // namespace zomara
