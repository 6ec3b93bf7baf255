// Writes the ledger as the `wire::FleetLoad` of a status.

#include <algorithm>
#include <cmath>
#include <map>

#include "relay/decision/fleet_ledger.hpp"
#include "relay/decision/load_profile.hpp"

namespace zomara {
namespace {

// These bound the size of a status.
constexpr std::size_t following_bin_count = 500;
constexpr std::size_t awaited_bin_count = 64;
constexpr std::size_t silent_bin_count = 200;
constexpr int max_merged_group_count = 4;
/// The newest openings are listed by sample, for relays whose traces do not show them yet.
constexpr std::size_t unmerged_group_count = 6;
constexpr Duration opening_group_gap = 300ms;

LoadProfileBuilder make_rank_profile(std::size_t bin_count, std::size_t rank_count) {
  return {bin_count, std::ceil(static_cast<double>(rank_count) / static_cast<double>(bin_count))};
}

void add_opening(GridTime time, double load_mw, wire::OpenedLoad& group) {
  group.set_last_opened_ns(to_nanoseconds(time));
  group.set_load_mw(group.load_mw() + static_cast<float>(load_mw));
}

/// Lists by sample only the openings that a relay's own onset can fall between.
void write_switched_load(const std::map<GridTime, double>& switched_mw, GridTime onset,
                         GridTime census_time, wire::FleetLoad& load) {
  GridTime previous = distant_past;
  for (const auto& [time, load_mw] : switched_mw) {
    if (time < onset - onset_tolerance) {
      continue;
    }
    const bool is_near_onset =
        previous <= onset + onset_tolerance ||
        (previous <= census_time + onset_tolerance && time >= census_time - onset_tolerance);
    if (is_near_onset && load.switched_size() < max_merged_group_count) {
      load.add_switched();
    }
    add_opening(time, load_mw, *load.mutable_switched()->rbegin());
    previous = time;
  }
}

}  // namespace

void FleetLedger::write_load(const FleetTimes& times, wire::FleetLoad& load) const {
  LoadProfileBuilder following = make_rank_profile(following_bin_count, entries_.size());
  LoadProfileBuilder awaited = make_rank_profile(awaited_bin_count, entries_.size());
  LoadProfileBuilder closed(silent_bin_count, silent_extent_mw_ / silent_bin_count);
  LoadProfileBuilder unobserved = closed;
  LoadProfileBuilder overdue(awaited_bin_count, silent_extent_mw_ / awaited_bin_count);
  double preceding_mw = 0;
  for (std::uint32_t rank = 1; rank <= entries_.size(); ++rank) {
    const std::optional<FeederId> feeder = fetch_ranked_feeder(rank);
    if (!feeder) {
      continue;
    }
    const Entry& entry = entries_[to_index(*feeder)];
    const TabledFeeder& row = table_[*feeder];
    const double doubtful_mw = entry.account.is_unable() ? 0 : row.load_mw;
    switch (entry.load_class) {
      case LoadClass::inactive:
        continue;
      case LoadClass::opened:
        break;
      case LoadClass::overdue:
        overdue.add_load(preceding_mw, use_silent_allowance_ ? row.load_mw : 0);
        [[fallthrough]];
      case LoadClass::awaited:
        awaited.add_load(row.rank - 1, use_silent_allowance_ ? row.load_mw : 0);
        [[fallthrough]];
      case LoadClass::following:
        following.add_load(row.rank - 1, row.load_mw);
        break;
      case LoadClass::silent_closed:
        closed.add_load(preceding_mw, doubtful_mw);
        break;
      case LoadClass::silent_unobserved:
        // A relay that had a lease may have opened at any position.
        unobserved.add_load(entry.account.may_have_acted() ? 0 : preceding_mw, doubtful_mw);
        break;
    }
    preceding_mw += row.load_mw;
  }
  following.write_profile(*load.mutable_following());
  awaited.write_profile(*load.mutable_awaited());
  overdue.write_profile(*load.mutable_overdue());
  closed.write_profile(*load.mutable_silent_closed());
  unobserved.write_profile(*load.mutable_silent_unobserved());
  load.set_complete_ns(to_nanoseconds(times.complete));
  load.set_reported_ns(to_nanoseconds(times.reported));
  load.set_settled_ns(to_nanoseconds(times.settled));
  if (partial_until_ != distant_past) {
    load.set_partial_until_ns(to_nanoseconds(partial_until_));
  }
  write_openings(times, load);
}

void FleetLedger::write_openings(const FleetTimes& times, wire::FleetLoad& load) const {
  std::map<GridTime, double> opened_mw;
  std::map<GridTime, double> switched_mw;
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    const FeederObservation& observation = entries_[index].account.observation;
    const Duration age = times.as_of - observation.opened_time;
    if (observation.is_open && age < opening_retention) {
      const TabledFeeder& row = table_[FeederId{index}];
      if (observation.is_switched()) {
        switched_mw[observation.opened_time] += row.load_mw;
        continue;
      }
      opened_mw[observation.opened_time] += row.load_mw;
      if (age < breaker_confirmation_time) {
        load.set_newly_opened_rank(std::max(load.newly_opened_rank(), row.rank));
      }
    }
  }
  write_switched_load(switched_mw, onset_, census_time_, load);
  wire::OpenedLoad* group = nullptr;
  GridTime previous = distant_past;
  std::size_t remaining_count = opened_mw.size();
  for (const auto& [time, load_mw] : opened_mw) {
    // A relay's own incident can begin at either of these boundaries.
    const bool crosses_onset =
        (previous < onset_ && time >= onset_) || (previous < census_time_ && time >= census_time_);
    const bool follows_gap =
        time - previous > opening_group_gap && load.opened_size() < max_merged_group_count;
    if (group == nullptr || crosses_onset || follows_gap ||
        remaining_count <= unmerged_group_count) {
      group = load.add_opened();
    }
    add_opening(time, load_mw, *group);
    previous = time;
    --remaining_count;
  }
}

}  // namespace zomara
