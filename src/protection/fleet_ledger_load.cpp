// Writes the ledger as the `wire::FleetLoad` of a status.

#include <algorithm>
#include <cmath>
#include <map>

#include "protection/fleet_ledger.hpp"
#include "protection/load_profile.hpp"

namespace zomara {
namespace {

// These bound the size of a status.
constexpr std::size_t following_bin_count = 500;
constexpr std::size_t awaited_bin_count = 64;
constexpr std::size_t silent_bin_count = 240;
constexpr int max_opening_group_count = 8;
constexpr Duration opening_group_gap = 300ms;

LoadProfileBuilder make_rank_profile(std::size_t bin_count, std::size_t rank_count) {
  return {bin_count, std::ceil(static_cast<double>(rank_count) / static_cast<double>(bin_count))};
}

}  // namespace

void FleetLedger::write_load(GridTime as_of, wire::FleetLoad& load) const {
  LoadProfileBuilder following = make_rank_profile(following_bin_count, entries_.size());
  LoadProfileBuilder awaited = make_rank_profile(awaited_bin_count, entries_.size());
  // No relay acts alone beyond the first half of the ranking.
  LoadProfileBuilder closed(silent_bin_count,
                            newest_slice_->header().load_mw() / 2 / silent_bin_count);
  LoadProfileBuilder unobserved = closed;
  double preceding_mw = 0;
  for (const Entry* entry : ranking_) {
    if (entry == nullptr || entry->load_class == LoadClass::inactive) {
      continue;
    }
    switch (entry->load_class) {
      case LoadClass::awaited:
        awaited.add_load(entry->rank - 1, use_silent_allowance_ ? entry->load_mw : 0);
        [[fallthrough]];
      case LoadClass::following:
        following.add_load(entry->rank - 1, entry->load_mw);
        break;
      case LoadClass::silent_closed:
        closed.add_load(preceding_mw, entry->load_mw);
        break;
      case LoadClass::silent_unobserved:
        // A notified relay may have opened at any position.
        unobserved.add_load(entry->was_notified ? 0 : preceding_mw, entry->load_mw);
        break;
      default:
        break;
    }
    preceding_mw += entry->load_mw;
  }
  following.write_profile(*load.mutable_following());
  awaited.write_profile(*load.mutable_awaited());
  closed.write_profile(*load.mutable_silent_closed());
  unobserved.write_profile(*load.mutable_silent_unobserved());
  write_openings(as_of, load);
}

void FleetLedger::write_openings(GridTime as_of, wire::FleetLoad& load) const {
  std::map<GridTime, double> opened_mw;
  for (const Entry& entry : entries_) {
    const Duration age = as_of - entry.observation.opened;
    if (entry.observation.is_open && age < opening_retention) {
      opened_mw[entry.observation.opened] += entry.load_mw;
      if (age < breaker_confirmation_time) {
        load.set_newly_opened_rank(std::max(load.newly_opened_rank(), entry.rank));
      }
    }
  }
  wire::OpenedLoad* group = nullptr;
  GridTime previous = distant_past;
  for (const auto& [time, load_mw] : opened_mw) {
    // Two groups are reserved for the boundaries at which a relay's own incident can begin.
    const bool crosses_onset =
        (previous < onset_ && time >= onset_) || (previous < census_time_ && time >= census_time_);
    const bool has_spare_group = load.opened_size() < max_opening_group_count - 2;
    if (group == nullptr || crosses_onset ||
        (time - previous > opening_group_gap && has_spare_group)) {
      group = load.add_opened();
    }
    group->set_last_opened_ns(to_nanoseconds(time));
    group->set_load_mw(group->load_mw() + static_cast<float>(load_mw));
    if (as_of - time < reading_spread) {
      load.set_provisional_mw(load.provisional_mw() + static_cast<float>(load_mw));
    }
    previous = time;
  }
}

}  // namespace zomara
