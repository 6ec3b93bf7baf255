#include <algorithm>
#include <set>

#include "sim/verdict/battery_history.hpp"
#include "sim/verdict/checks.hpp"
#include "sim/verdict/net_deficit.hpp"

namespace zomara {
namespace {

constexpr double relief_share = 0.9;

/// Returns the time from `loss` until the incident's openings and batteries add up to `target_mw`.
std::optional<double> find_relief_ms(const RecordIndex& run, const RecordedIncident& incident,
                                     const LossRow& loss, double target_mw) {
  std::multimap<double, double> openings_mw;  // By time.
  for (const BreakerRow* opening : incident.openings) {
    openings_mw.emplace(opening->time_s, opening->mw);
  }
  for (const UnitCommandRow& row : run.record.unit_commands) {
    if (row.delivered_mw > 0 && row.time_s > incident.start_s &&
        row.time_s < get_settled_time_s(incident)) {
      openings_mw.emplace(row.time_s, 0);
    }
  }
  for (const auto& [time_s, mw] : openings_mw) {
    target_mw -= mw;
    if (target_mw <= get_battery_relief_mw(run, incident, time_s)) {
      return 1000 * std::max(0.0, time_s - loss.time_s);
    }
  }
  return std::nullopt;
}

/// Returns the first time from `start_s` at which `feeder` is open.
double find_open_time_s(const RecordIndex& run, FeederId feeder, double start_s) {
  if (run.is_open(feeder, start_s)) {
    return start_s;
  }
  const BreakerRows& rows = run.get_operations(feeder);
  const auto next = std::ranges::upper_bound(rows, start_s, {}, &BreakerRow::time_s);
  return next == rows.end() ? infinite_s : (*next)->time_s;
}

OrderInversions measure_inversions(const RecordIndex& run, const RecordedIncident& incident) {
  OrderInversions inversions;
  std::set<FeederId> skipped;
  for (RankedOpenings& group : run.group_adaptive_openings(incident)) {
    std::ranges::sort(group.openings, std::greater(), &RankedOpening::rank);
    auto higher = group.openings.begin();
    double passed_s = infinite_s;  // The first opening of a higher rank than `row`.
    for (auto row = group.ranking.rbegin(); row != group.ranking.rend(); ++row) {
      for (; higher != group.openings.end() && higher->rank > row->rank; ++higher) {
        passed_s = std::min(passed_s, higher->row->time_s);
      }
      if (passed_s == infinite_s || row->state != RankingState::armed ||
          run.has_fault(row->feeder, incident.start_s, passed_s + 1) ||
          run.has_sensor_fault(row->feeder, incident.start_s, passed_s + 1)) {
        continue;
      }
      const double open_s = find_open_time_s(run, row->feeder, passed_s);
      if (open_s < incident.end_s) {
        inversions.longest_ms = std::max(inversions.longest_ms, 1000 * (open_s - passed_s));
      } else {
        skipped.insert(row->feeder);
        inversions.skipped_rank_depth =
            std::max(inversions.skipped_rank_depth, group.openings.front().rank - row->rank);
      }
    }
  }
  inversions.skipped_count = skipped.size();
  return inversions;
}

std::string describe_island(const Grid& grid, const IslandRow* island) {
  if (island == nullptr || island->buses.size() == grid.buses.size()) {
    return {};
  }
  return fmt::format("the island of {} ({} of {} buses)", grid[island->buses.front()].name,
                     island->buses.size(), grid.buses.size());
}

}  // namespace

IncidentSummary summarize_incident(const RecordIndex& run, const RecordedIncident& incident) {
  const FrequencyRange range =
      run.get_frequency_range(incident.start_s, incident.end_s, incident.get_bus());
  IncidentSummary summary{
      .start_s = incident.start_s,
      .island = describe_island(run.grid, incident.island),
      .losses = incident.losses,
      .deficit_mw = incident.deficit_mw,
      .net_deficit_mw = incident.deficit_mw + incident.sum_repeated_mw() +
                        get_switched_load_mw(run.scenario, incident, incident.get_last_loss_s()),
      .shed_mw = incident.get_shed_mw(incident.end_s),
      .opening_count = static_cast<std::uint32_t>(incident.openings.size()),
      .nadir_hz = range.min_hz,
      .peak_hz = range.max_hz,
      .is_fleet_in_fallback = run.is_fleet_in_fallback(incident),
      .is_wide_area_down = run.is_wide_area_down(incident.start_s, incident.get_last_loss_s() + 1),
      .is_island_collapsed =
          incident.island != nullptr && incident.has_unscheduled_trip(run.scenario),
      .inversions = measure_inversions(run, incident),
      .battery_mw = get_battery_relief_mw(run, incident, get_settled_time_s(incident)),
  };
  double deficit_mw = 0;
  for (std::size_t index = 0; index < incident.losses.size(); ++index) {
    const LossRow& loss = incident.losses[index];
    deficit_mw += loss.mw - incident.repeated_mw[index];
    const double target_mw =
        std::min(incident.get_shed_mw(loss.time_s) +
                     get_battery_relief_mw(run, incident, loss.time_s) + relief_share * loss.mw,
                 relief_share * deficit_mw);
    summary.relief_ms.push_back(find_relief_ms(run, incident, loss, target_mw));
  }
  return summary;
}

}  // namespace zomara
