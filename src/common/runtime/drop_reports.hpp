#pragma once

#include <map>
#include <vector>

#include "common/protocol/outbox.hpp"
#include "common/transport/counters.hpp"

// Relays, bridges and the plant tell one concentrator how many datagrams they dropped. It adds the
// sums to its own counters, which reach the coordinators' metrics.

namespace zomara {

inline constexpr Duration drop_report_period = 2s;

/// Appends the drop counts among `totals` to `outbox`, unless all are 0.
void append_drop_report(const CounterTotals& totals, NodeId concentrator, Outbox& outbox);

/// Sums the drop reports of many nodes. A sum never decreases, even when a node restarts.
class DropTotals {
 public:
  DropTotals();

  /// Ignores names that are not drop counters, so a node cannot grow the metrics.
  void add_report(NodeId sender, const wire::NodeCounters& report);

  const CounterTotals& get_totals() const { return totals_; }

 private:
  CounterTotals totals_;
  std::map<NodeId, std::vector<std::uint64_t>> previous_counts_;  ///< In the order of `totals_`.
};

}  // namespace zomara
