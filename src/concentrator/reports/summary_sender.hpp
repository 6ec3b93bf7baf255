#pragma once

#include <vector>

#include "common/protocol/outbox.hpp"
#include "concentrator/reports/interval_timer.hpp"
#include "concentrator/reports/shard.hpp"

namespace zomara {

/// Sends `FleetSummary`. Each one lists every breaker that was read again, but only half of the
/// relays: a relay's two concentrators list it in alternate intervals.
class SummarySender {
 public:
  static constexpr Duration period = 100ms;

  SummarySender(const Grid& grid, const Shard& shard, std::uint32_t concentrator_index,
                std::uint32_t concentrator_count);

  /// A relay has commanded its reclosed breaker to open.
  void add_reopening() { has_reopening_ = true; }

  void send_summary(GridTime now, const Shard& shard, std::span<const NodeId> coordinators,
                    Outbox& outbox);

 private:
  struct Progress {
    GridTime report_time = GridTime::min();
    GridTime breaker_read_time = GridTime::min();
    std::int64_t interval_parity = 0;
    std::uint32_t breaker_index = 0;
  };

  bool has_reopening_ = false;
  IntervalTimer timer_{period};
  std::optional<GridTime> start_time_;
  std::vector<Progress> sent_;  ///< In the order of `Shard::get_feeders`.
};

}  // namespace zomara
