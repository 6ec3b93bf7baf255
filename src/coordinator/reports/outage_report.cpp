#include "coordinator/reports/outage_report.hpp"

#include <algorithm>
#include <unordered_map>

namespace zomara {
namespace {

template <typename Visitor>
void visit_entries(const Grid& grid, const OutageLedger& ledger, Visitor visit) {
  std::ranges::for_each(ledger.get_archived_entries(), visit);
  for (std::size_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    std::ranges::for_each(ledger.get_logged_entries(to_id<FeederId>(feeder)), visit);
  }
}

class OutageAccumulator {
 public:
  OutageAccumulator(const Grid& grid, const OutageQuery& query) : grid_(grid), query_(query) {
    for (const Feeder& feeder : grid.feeders) {
      report_.served_customer_counts[feeder.tariff] +=
          feeder.is_retired ? 0 : feeder.customer_count;
    }
    for (const auto& [tariff, count] : report_.served_customer_counts) {
      tariffs_.push_back(tariff);
    }
    for (const Feeder& feeder : grid.feeders) {
      tariff_indexes_.push_back(
          std::ranges::lower_bound(tariffs_, std::string_view(feeder.tariff)) - tariffs_.begin());
    }
  }

  void add_entry(const LedgerEntry& entry) {
    const std::vector<GridTime>& boundaries = query_.boundaries;
    const bool is_ongoing =
        !entry.has_closing && query_.is_still_open(FeederId{entry.feeder}, entry.operation_count);
    const GridTime start = entry.start_time;
    const GridTime end = is_ongoing ? std::max(query_.now, start) : entry.end_time;
    const bool is_timed = !entry.is_start_lost && end >= start;
    if (start >= boundaries.back() || (is_timed ? end : start) < boundaries.front() ||
        (is_timed && end - start < query_.min_duration)) {
      return;
    }
    std::size_t period_index = 0;
    if (start >= boundaries.front()) {
      period_index = find_period_index(start);
      OutageTotals& totals = get_totals(period_index, entry);
      ++totals.outage_count;
      totals.interrupted_customer_count += grid_.feeders[entry.feeder].customer_count;
      totals.ongoing_count += is_ongoing ? 1 : 0;
      totals.missing_time_count += is_timed ? 0 : 1;
      totals.missing_load_count += is_timed && !entry.load_mw ? 1 : 0;
    }
    for (; is_timed && period_index + 1 < boundaries.size() && boundaries[period_index] < end;
         ++period_index) {
      add_duration(
          entry,
          std::min(end, boundaries[period_index + 1]) - std::max(start, boundaries[period_index]),
          get_totals(period_index, entry));
    }
  }

  OutageReport take_report() {
    std::vector<std::pair<std::size_t, OutageTotals>> cells(totals_.begin(), totals_.end());
    std::ranges::sort(cells, {}, [](const auto& cell) { return cell.first; });
    for (const auto& [key, totals] : cells) {
      report_.cells.push_back({key / cause_count / tariffs_.size(),
                               tariffs_[key / cause_count % tariffs_.size()],
                               static_cast<stored::OutageCause>(key % cause_count), totals});
    }
    return std::move(report_);
  }

 private:
  static constexpr std::size_t cause_count = stored::OutageCause_ARRAYSIZE;

  std::size_t find_period_index(GridTime time) const {
    return std::ranges::upper_bound(query_.boundaries, time) - query_.boundaries.begin() - 1;
  }

  OutageTotals& get_totals(std::size_t period_index, const LedgerEntry& entry) {
    return totals_[(period_index * tariffs_.size() + tariff_indexes_[entry.feeder]) * cause_count +
                   entry.cause];
  }

  void add_duration(const LedgerEntry& entry, Duration duration, OutageTotals& totals) const {
    const Feeder& feeder = grid_.feeders[entry.feeder];
    const double minutes = to_seconds(duration) / 60;
    // An exporting feeder has no unserved load.
    const double energy_mwh = std::max(entry.load_mw.value_or(0), 0.0F) * minutes / 60;
    totals.customer_minutes += feeder.customer_count * minutes;
    totals.unserved_mwh += energy_mwh;
    totals.compensation += energy_mwh * entry.continuity_price.value_or(feeder.continuity_price);
  }

  const Grid& grid_;
  const OutageQuery& query_;
  OutageReport report_;
  std::vector<std::string_view> tariffs_;
  std::vector<std::size_t> tariff_indexes_;  ///< By feeder.
  std::unordered_map<std::size_t, OutageTotals> totals_;
};

}  // namespace

OutageTotals& OutageTotals::operator+=(const OutageTotals& other) {
  outage_count += other.outage_count;
  interrupted_customer_count += other.interrupted_customer_count;
  ongoing_count += other.ongoing_count;
  missing_time_count += other.missing_time_count;
  missing_load_count += other.missing_load_count;
  customer_minutes += other.customer_minutes;
  unserved_mwh += other.unserved_mwh;
  compensation += other.compensation;
  return *this;
}

OutageReport compute_outage_report(const Grid& grid, const OutageLedger& ledger,
                                   const OutageQuery& query) {
  OutageAccumulator accumulator(grid, query);
  visit_entries(grid, ledger, [&](const LedgerEntry& entry) { accumulator.add_entry(entry); });
  return accumulator.take_report();
}

GridTime find_first_outage_time(const Grid& grid, const OutageLedger& ledger) {
  GridTime time = GridTime::max();
  visit_entries(grid, ledger,
                [&](const LedgerEntry& entry) { time = std::min(time, entry.start_time); });
  return time;
}

}  // namespace zomara
