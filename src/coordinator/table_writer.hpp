#pragma once

#include <optional>
#include <vector>

#include "coordinator/observations.hpp"
#include "coordinator/order_scheduler.hpp"
#include "coordinator/row_planner.hpp"

namespace zomara {

/// With reports up to 0.2 s old and a commit, a relay's table stays younger than 1.5 s.
inline constexpr Duration table_period = 800ms;

/// The leader's table cycle: plan, commit, and only then sign and send.
class TableWriter {
 public:
  explicit TableWriter(Observations& node)
      : node_(node), row_planner_(*node.config.grid, node.config.options) {}

  /// Adds the next table to `batch` if it is due.
  void prepare_write(Now now, WriteBatch& batch);
  void handle_commit(Now now, Outbox& outbox);

 private:
  Observations& node_;
  RowPlanner row_planner_;
  OrderScheduler order_scheduler_;
  /// The fleet as the table in flight saw it.
  std::optional<std::vector<FeederStatus>> planned_reports_;
  GridTime last_commit_time_;
};

}  // namespace zomara
