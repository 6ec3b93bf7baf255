#include "coordinator/reports/report.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include <fmt/core.h>

namespace zomara {
namespace {

/// Returns the opening of the highest recorded rank, with the largest bound among the openings on
/// its table.
ReportedOpening find_last_opening(const std::vector<ReportedOpening>& openings) {
  ReportedOpening last;
  for (const ReportedOpening& opening : openings) {
    if (opening.reason && opening.reason->rank > (last.reason ? last.reason->rank : 0)) {
      last = opening;
    }
  }
  for (const ReportedOpening& opening : openings) {
    if (last.reason && opening.reason && opening.table_version == last.table_version) {
      last.reason->bound_mw = std::max(last.reason->bound_mw, opening.reason->bound_mw);
    }
  }
  return last;
}

/// Returns true if the table of `last` may omit feeders that had opened, which its bound may
/// include.
bool may_omit_openings(const ReportedOpening& last, const std::vector<ReportedOpening>& openings) {
  return std::ranges::any_of(openings, [&](const ReportedOpening& opening) {
    return opening.table_version < last.table_version &&
           opening.time_s < last.command_time_s.value_or(last.time_s);
  });
}

std::string compare_with_bound(double preceding_mw, double load_mw, const ReportedReason& last) {
  const double threshold_mw = preceding_mw - last.unavailable_mw + load_mw / 2;
  return fmt::format(
      "opens at a bound of {:.2f} MW: {:.2f} MW ranked before it, less {:.2f} MW known not to "
      "open, plus half of its own {:.2f} MW. The largest recorded bound was {:.2f} MW{}.",
      threshold_mw, preceding_mw, last.unavailable_mw, load_mw, last.bound_mw,
      last.bound_mw < threshold_mw ? "" : ", so its relay had a lower bound or a fault");
}

}  // namespace

void ShedTotal::add_opening(const ReportedOpening& opening) {
  mw += opening.load_mw.value_or(0);
  estimated_count += opening.is_load_estimated ? 1 : 0;
  unknown_count += opening.load_mw ? 0 : 1;
}

std::string format_total_mw(const ShedTotal& total) {
  const char* qualifier = total.estimated_count > 0 ? "about " : "";
  return fmt::format("{}{:.2f}", total.unknown_count > 0 ? "at least " : qualifier, total.mw);
}

double IncidentReport::sum_loss_mw() const {
  double sum_mw = 0;
  for (const ReportedLoss& loss : losses) {
    sum_mw += loss.mw;
  }
  return sum_mw;
}

double IncidentReport::sum_battery_mw() const {
  double sum_mw = 0;
  for (const ReportedUnitAction& entry : unit_actions) {
    sum_mw += entry.action == UnitControl::relief ? std::max(entry.delivered_mw, 0.0) : 0;
  }
  return sum_mw;
}

ShedTotal IncidentReport::sum_shed_load() const {
  ShedTotal total;
  for (const ReportedOpening& opening : openings) {
    total.add_opening(opening);
  }
  return total;
}

const std::vector<ReportedRank>& IncidentReport::get_ranking(std::uint64_t table_version) const {
  const auto entry = later_rankings.find(table_version);
  return entry == later_rankings.end() ? ranking : entry->second;
}

std::vector<std::size_t> IncidentReport::list_skipped_ranks(std::uint64_t table_version) const {
  const std::vector<ReportedRank>& rows = get_ranking(table_version);
  std::map<FeederId, bool> is_adaptive;
  for (const ReportedOpening& opening : openings) {
    is_adaptive[opening.feeder] =
        opening.cause == "adaptive" && &get_ranking(opening.table_version) == &rows;
  }
  std::vector<std::size_t> ranks;
  const auto get_island = [&](std::size_t index) {
    return feeder_islands.empty() ? 0 : feeder_islands[to_index(rows[index].feeder)];
  };
  std::map<std::size_t, std::size_t> last_ranks;  // By island.
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const auto opening = is_adaptive.find(rows[index].feeder);
    if (opening == is_adaptive.end() && rows[index].was_armed &&
        !std::ranges::binary_search(unconfirmed_feeders, rows[index].feeder)) {
      ranks.push_back(index + 1);
    } else if (opening != is_adaptive.end() && opening->second) {
      last_ranks[get_island(index)] = index + 1;
    }
  }
  std::erase_if(ranks, [&](std::size_t rank) { return rank > last_ranks[get_island(rank - 1)]; });
  return ranks;
}

std::vector<std::pair<FeederId, std::size_t>> IncidentReport::list_skipped_feeders() const {
  std::vector<std::pair<FeederId, std::size_t>> skipped;
  std::set<FeederId> feeders;
  const auto add_table = [&](std::uint64_t version) {
    for (const std::size_t rank : list_skipped_ranks(version)) {
      if (const FeederId feeder = get_ranking(version)[rank - 1].feeder;
          feeders.insert(feeder).second) {
        skipped.emplace_back(feeder, rank);
      }
    }
  };
  add_table(0);
  for (const auto& [version, rows] : later_rankings) {
    add_table(version);
  }
  return skipped;
}

std::optional<std::string> IncidentReport::explain_next_rank(const Grid& grid) const {
  if (islands.size() > 1) {
    return "The grid was divided, so each island had a bound of its own and shed only its own "
           "feeders.";
  }
  constexpr const char* changed_order_text =
      "The order changed during the incident, so its ranks and bounds are not comparable.";
  const auto has_order_changed = [&](auto end) {
    return std::ranges::any_of(later_rankings, [&](const auto& entry) {
      return !entry.second.empty() &&
             std::ranges::mismatch(ranking, entry.second, {}, &ReportedRank::feeder,
                                   &ReportedRank::feeder)
                     .in1 < end;
    });
  };
  const ReportedOpening last_opening = find_last_opening(openings);
  const ReportedReason last = last_opening.reason.value_or(ReportedReason());
  if (last.rank == 0 || last.rank > ranking.size()) {
    return has_order_changed(ranking.end()) ? std::optional<std::string>(changed_order_text)
                                            : std::nullopt;
  }
  const auto last_row = ranking.begin() + static_cast<std::ptrdiff_t>(last.rank) - 1;
  const auto next = std::find_if(last_row + 1, ranking.end(), [&](const ReportedRank& row) {
    return row.was_armed && std::ranges::count(openings, row.feeder, &ReportedOpening::feeder) == 0;
  });
  // A change above the next rank, such as a feeder that becomes protected, alters no explanation.
  if (has_order_changed(next == ranking.end() ? next : next + 1)) {
    return changed_order_text;
  }
  if (next == ranking.end()) {
    return fmt::format("No armed feeder above rank {} stayed closed.", last.rank);
  }
  std::string text;
  double preceding_mw = last.preceding_mw + last_row->load_mw;
  for (auto row = last_row + 1; row <= next; ++row) {
    text += fmt::format("Rank {} ({}) ", row - ranking.begin() + 1, grid[row->feeder].name);
    if (row == next && std::ranges::binary_search(unconfirmed_feeders, row->feeder)) {
      text += "may have opened: its log is not confirmed complete.";
    } else if (row == next && may_omit_openings(last_opening, openings)) {
      const auto add_load = [](double sum_mw, const ReportedRank& other) {
        return sum_mw + (other.was_armed ? std::max(other.load_mw, 0.0) : 0);
      };
      text += fmt::format(
          "stayed closed, with {:.2f} MW ranked before it in the first table and {} MW shed. Later "
          "openings used another table, so no bound is comparable.",
          std::accumulate(ranking.begin(), next, 0.0, add_load), format_total_mw(sum_shed_load()));
    } else if (row == next) {
      text += compare_with_bound(preceding_mw, row->load_mw, last);
    } else if (row->was_armed) {
      text += "opened with no recorded bound. ";
      preceding_mw += std::max(row->load_mw, 0.0);
    } else {
      text += "was disarmed. ";
    }
  }
  if (const auto fault = known_faults.find(next->feeder); fault != known_faults.end()) {
    text += fmt::format(" Its known fault: {}.", fault->second);
  }
  return text;
}

}  // namespace zomara
