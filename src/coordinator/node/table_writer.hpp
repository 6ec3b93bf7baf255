#pragma once

#include <map>
#include <vector>

#include "coordinator/node/observations.hpp"
#include "coordinator/tables/order_scheduler.hpp"
#include "coordinator/tables/row_planner.hpp"

namespace zomara {

inline constexpr Duration table_period = 800ms;

/// The deliveries of two tables, 0.2 s each, must not overlap.
inline constexpr Duration min_table_interval = 220ms;

/// A table that armed a failing relay is old from the start, so it is replaced early, at this age.
/// With the commit and the delivery, a relay's table stays younger than 1.5 s.
inline constexpr Duration table_replacement_age = report_timeout + min_table_interval;

/// The leader's table cycle: plan, commit, and only then sign and send.
class TableWriter {
 public:
  explicit TableWriter(Observations& node)
      : node_(node), row_planner_(*node.config.grid, node.config.options) {}

  /// Adds the next table to `batch` if it is due.
  void prepare_write(Now now, WriteBatch& batch);
  void handle_commit(Now now, Outbox& outbox);

 private:
  /// Returns true if a table is due, and then counts it as planned.
  bool poll_schedule(GridTime now);
  bool has_relay_restarted() const;
  /// Returns the next table's version, and adds a rollback that relays reveal to `batch`.
  std::uint64_t choose_version(GridTime now, WriteBatch& batch);

  Observations& node_;
  RowPlanner row_planner_;
  OrderScheduler order_scheduler_;
  /// The fleet as the newest table saw it.
  std::vector<FeederStatus> planned_reports_;
  /// By feeder: a version that its relay held, perhaps no longer, and that the store lacks.
  std::map<std::size_t, std::uint64_t> lost_versions_;
  bool is_in_flight_ = false;
  GridTime early_budget_time_;  ///< When past early tables will be within their rate limit.
  GridTime last_commit_time_;
};

}  // namespace zomara
