#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "common/core/grid.hpp"
#include "coordinator/state/outage_ledger.hpp"

namespace zomara {

/// Counts belong to the period in which an outage began. Minutes and energy are split among
/// periods.
struct OutageTotals {
  std::int64_t outage_count = 0;
  std::int64_t interrupted_customer_count = 0;
  std::int64_t ongoing_count = 0;
  std::int64_t missing_time_count = 0;  ///< They add no minutes, energy or compensation.
  std::int64_t missing_load_count = 0;  ///< They add minutes, but no energy or compensation.
  double customer_minutes = 0;
  double unserved_mwh = 0;
  double compensation = 0;  ///< Unserved energy times the continuity price at the opening.

  OutageTotals& operator+=(const OutageTotals& other);
};

struct OutageCell {
  std::size_t period_index = 0;
  std::string_view tariff;
  stored::OutageCause cause = stored::OUTAGE_UNKNOWN;
  OutageTotals totals;
};

struct OutageQuery {
  std::vector<GridTime> boundaries;  ///< Ascending. Period N is from entry N to entry N + 1.
  Duration min_duration{};           ///< Shorter outages are omitted.
  GridTime now;
  /// True if that opening is the breaker's last operation, as far as is known.
  std::function<bool(FeederId feeder, std::uint32_t operation_count)> is_still_open;
};

struct OutageReport {
  std::vector<OutageCell> cells;  ///< By period, tariff and cause. None is empty.
  std::map<std::string_view, std::int64_t> served_customer_counts;  ///< By tariff.
};

/// The report refers to the tariff names of `grid`.
OutageReport compute_outage_report(const Grid& grid, const OutageLedger& ledger,
                                   const OutageQuery& query);

/// Returns `GridTime::max()` if `ledger` is empty.
GridTime find_first_outage_time(const Grid& grid, const OutageLedger& ledger);

}  // namespace zomara
