#include "protection/fleet_ledger.hpp"

#include <algorithm>
#include <cmath>

#include <span>
#include <utility>

#include "protection/scope.hpp"
#include "protection/table_latch.hpp"

namespace zomara {
namespace {

/// Five signals: at 5% loss on one path, a healthy relay misses it 3 times in 10 million.
constexpr Duration census_timeout = 100ms;
/// Also allows for the round trip of the notice.
constexpr Duration follower_timeout = 180ms;
constexpr Duration heartbeat_timeout = 140ms;
constexpr Duration max_reading_age = 2 * signal_period;
/// An excluded relay is counted again for this long before it may follow, so that no notice in
/// transit has already replaced its load.
constexpr Duration rejoin_delay = 100ms;
/// A top-up is at most this share of the load, besides what replaces silent relays.
constexpr double candidate_load_share = 0.05;
/// The scope moves past the cut, ready for a further loss, once the busiest samples are over.
constexpr Duration scope_extension_delay = 300ms;
/// More silence than the fault budget is more probably an overloaded host.
constexpr double max_plausible_silent_share = 0.11;
/// Likewise while late replies from this share of the fleet have just arrived.
constexpr double backlog_reply_share = 0.005;
constexpr Duration backlog_timeout = 40ms;
constexpr Duration slow_census_extension = 300ms;
/// After a longer gap in its tables, a concentrator does not know what an open feeder carried.
constexpr Duration max_table_gap = 10s;

}  // namespace

void FleetLedger::Entry::expect_signal(GridTime time, Duration timeout) {
  deadline = is_late() ? std::min(deadline, time + timeout) : time + timeout;
  expected_since = std::max(expected_since, time);
}

FleetLedger::FleetLedger(std::size_t feeder_count, const SystemOptions& options)
    : use_silent_allowance_(options.use_silent_allowance),
      entries_(feeder_count),
      ranking_(feeder_count + 1) {}

void FleetLedger::add_slice(const std::shared_ptr<const wire::TableSlice>& slice) {
  const wire::TableHeader& header = slice->header();
  if (header.orders().empty()) {
    return;
  }
  if (!newest_slice_ || header.version() > newest_slice_->header().version()) {
    newest_slice_ = slice;
  }
  for (const wire::TableRow& row : slice->rows()) {
    if (row.feeder() >= entries_.size() || row.positions_size() != header.orders_size() ||
        !std::isfinite(row.load_mw())) {
      continue;
    }
    Entry& entry = entries_[row.feeder()];
    if (entry.slice && entry.slice->header().version() >= header.version()) {
      continue;
    }
    const GridTime planned = to_grid_time(header.planned_ns());
    if (!entry.slice ||
        planned > to_grid_time(entry.slice->header().planned_ns()) + max_table_gap) {
      entry.first_planned = planned;
    }
    entry.slice = slice;
    entry.row = &row;
    // A table planned just after an opening can still arm the feeder, with a decaying load.
    const bool is_newly_open = entry.observation.is_open && planned < entry.observation.read + 2s;
    if (row.state() != wire::FEEDER_DISARMED && !is_newly_open) {
      entry.load_mw = row.load_mw();
      entry.armed_time = planned;
    }
    if (entry.rank == 0) {
      assign_rank(entry);
    }
  }
}

void FleetLedger::latch_order(GridTime onset) {
  onset_ = onset;
  std::fill(ranking_.begin(), ranking_.end(), nullptr);
  order_id_ = newest_slice_ ? get_active_order_id(newest_slice_->header(), onset) : 0;
  for (Entry& entry : entries_) {
    assign_rank(entry);
  }
}

void FleetLedger::assign_rank(Entry& entry) {
  entry.rank = 0;
  const auto index =
      entry.slice ? find_order_index(entry.slice->header(), order_id_) : std::nullopt;
  if (index && entry.row->positions(*index).rank() <= entries_.size()) {
    entry.rank = entry.row->positions(*index).rank();
    ranking_[entry.rank] = &entry;
    entry.is_blocked = entry.row->positions(*index).is_blocked();
  }
}

void FleetLedger::begin_census(GridTime time, bool is_first) {
  census_time_ = time;
  for (Entry& entry : entries_) {
    if (is_first) {
      entry.expected_since = entry.excluded_until = distant_past;
      entry.was_notified = entry.is_in_scope = entry.observation.is_replaced = false;
      entry.load_class = LoadClass::inactive;
      highest_cut_rank_ = 0;
    } else if (entry.is_in_scope) {
      entry.expect_signal(time, census_timeout);
    }
  }
  extend_scope(time);
}

void FleetLedger::extend_scope(GridTime as_of) {
  double remaining_mw = newest_slice_ ? get_scope_mw(newest_slice_->header()) : 0;
  for (Entry* entry : ranking_) {
    if (entry == nullptr || remaining_mw < 0) {
      continue;
    }
    if (!std::exchange(entry->is_in_scope, true)) {
      entry->expect_signal(as_of, as_of == census_time_ ? census_timeout : follower_timeout);
    }
    if (entry->rank > highest_cut_rank_ && entry->row->state() != wire::FEEDER_DISARMED) {
      remaining_mw -= entry->load_mw;
    }
  }
}

void FleetLedger::select_candidates() {
  double remaining_mw =
      newest_slice_ ? candidate_load_share * newest_slice_->header().load_mw() : 0;
  for (const Entry* entry : ranking_) {
    if (entry == nullptr || remaining_mw < 0) {
      continue;
    }
    last_candidate_rank_ = entry->rank;
    if (entry->load_class >= LoadClass::awaited) {
      remaining_mw += entry->load_mw;
    } else if (entry->load_class == LoadClass::following && entry->rank > highest_cut_rank_) {
      remaining_mw -= entry->load_mw;
    }
  }
}

void FleetLedger::expect_followers(GridTime time, std::uint32_t rank) {
  for (Entry& entry : entries_) {
    if (entry.rank <= rank && entry.load_class == LoadClass::following && !entry.was_notified) {
      entry.expect_signal(time, follower_timeout);
      entry.was_notified = true;
    }
  }
}

void FleetLedger::merge_observation(FeederId feeder, const FeederObservation& observation) {
  FeederObservation& merged = entries_[to_index(feeder)].observation;
  if (observation.heard >= merged.heard) {
    merged.is_opening =
        observation.is_opening || (merged.is_opening && observation.heard == merged.heard);
    merged.heard = observation.heard;
    merged.is_following = observation.is_following;
  }
  if (observation.read > merged.read) {
    merged.read = observation.read;
    merged.is_open = observation.is_open;
  }
  merged.is_replaced = merged.is_replaced || observation.is_replaced;
  merged.opened = std::max(merged.opened, observation.opened);
}

const FeederObservation& FleetLedger::get_observation(FeederId feeder) const {
  return entries_[to_index(feeder)].observation;
}

Duration FleetLedger::update_deadline_extension(GridTime as_of) {
  const auto unheard_count =
      std::count_if(entries_.begin(), entries_.end(), [&](const Entry& entry) {
        return entry.load_class >= LoadClass::following && !entry.is_opening(as_of) &&
               (entry.is_late() || !entry.observation.is_following);
      });
  const auto to_share = [&](std::ptrdiff_t count) {
    return static_cast<double>(count) / static_cast<double>(entries_.size());
  };
  if (to_share(unheard_count_ - unheard_count) >= backlog_reply_share) {
    reply_time_ = as_of;
    unheard_count_ = unheard_count;
  }
  unheard_count_ = std::max(unheard_count_, unheard_count);
  const auto withdrawn_count =
      std::count_if(entries_.begin(), entries_.end(), [&](const Entry& entry) {
        return entry.load_class >= LoadClass::following && !entry.observation.is_following &&
               entry.observation.heard >= census_time_;
      });
  is_withdrawal_general_ = to_share(withdrawn_count) > max_plausible_silent_share;
  const bool is_overloaded =
      to_share(unheard_count) > max_plausible_silent_share || as_of - reply_time_ < backlog_timeout;
  return is_overloaded || !use_silent_allowance_ ? slow_census_extension : 0ms;
}

bool FleetLedger::classify_feeders(GridTime as_of, std::uint32_t cut_rank) {
  cut_rank_ = cut_rank;
  highest_cut_rank_ = std::max(highest_cut_rank_, cut_rank);
  const Entry* next =
      ranking_[std::min<std::size_t>(highest_cut_rank_ + entries_.size() / 50, entries_.size())];
  const bool is_scope_exhausted = next != nullptr && !next->is_in_scope;
  if (is_scope_exhausted || as_of - census_time_ >= scope_extension_delay) {
    extend_scope(as_of);
  }
  const Duration extension = update_deadline_extension(as_of);
  bool has_changed = false;
  for (Entry& entry : entries_) {
    // A relay that counts itself in the scope would withdraw if it got no status.
    entry.is_in_scope = entry.is_in_scope || entry.observation.heard >= census_time_;
    const GridTime heartbeat_time = entry.observation.heard + signal_period;
    if (entry.is_in_scope && !entry.is_late() && as_of > heartbeat_time + reading_spread) {
      // The timeout runs from now, in case it is this concentrator that was paused.
      entry.expect_signal(heartbeat_time, as_of - heartbeat_time + heartbeat_timeout);
    }
    const LoadClass load_class = get_load_class(entry, as_of, extension, cut_rank);
    if (std::max(load_class, entry.load_class) >= LoadClass::silent_closed ||
        entry.observation.is_replaced) {
      entry.excluded_until = as_of + rejoin_delay;
    }
    has_changed = has_changed || load_class != entry.load_class;
    entry.load_class = load_class;
    entry.observation.is_replaced = load_class >= LoadClass::silent_closed;
  }
  classified_time_ = as_of;
  select_candidates();
  return has_changed;
}

FleetLedger::LoadClass FleetLedger::get_load_class(const Entry& entry, GridTime as_of,
                                                   Duration extension,
                                                   std::uint32_t cut_rank) const {
  const FeederObservation& observation = entry.observation;
  if (observation.is_open && observation.read >= onset_) {
    return observation.opened >= onset_ ? LoadClass::opened : LoadClass::inactive;
  }
  // A feeder that was disarmed since the onset may have opened, so it counts until it is read.
  if (!entry.is_in_scope || entry.rank == 0 || entry.is_blocked ||
      (entry.row->state() == wire::FEEDER_DISARMED && entry.armed_time < onset_ - 2s)) {
    return LoadClass::inactive;
  }
  if (entry.is_opening(as_of)) {
    return LoadClass::following;
  }
  const bool has_replied = observation.heard >= census_time_;
  const bool was_excluded = classified_time_ < entry.excluded_until || observation.is_replaced;
  const bool is_overdue =
      entry.is_late() && as_of >= entry.deadline + (was_excluded ? 0ms : extension);
  // Relays also withdraw when an overloaded concentrator is slow to answer them.
  const bool has_withdrawn = (was_excluded ? has_replied : !entry.is_late()) &&
                             !observation.is_following && !is_withdrawal_general_ &&
                             (was_excluded || as_of >= census_time_ + extension);
  if (is_overdue || has_withdrawn || (was_excluded && (entry.rank <= cut_rank || !has_replied))) {
    const bool is_observed =
        observation.read >= entry.expected_since && as_of - observation.read <= max_reading_age;
    return is_observed ? LoadClass::silent_closed : LoadClass::silent_unobserved;
  }
  return has_replied ? LoadClass::following : LoadClass::awaited;
}

RelayStanding FleetLedger::get_standing(FeederId feeder) const {
  const Entry& entry = entries_[to_index(feeder)];
  RelayStanding standing;
  if (classified_time_ < entry.excluded_until) {
    standing.participation = wire::PARTICIPATION_EXCLUDED;
  } else if (entry.observation.heard >= census_time_) {
    standing.participation = entry.is_late() ? wire::PARTICIPATION_LATE : wire::PARTICIPATION_HEARD;
  }
  if (entry.load_class < LoadClass::following || entry.is_opening(classified_time_)) {
    return standing;
  }
  if (entry.rank <= cut_rank_) {
    standing.relevance = Relevance::covered;
  } else {
    standing.relevance =
        entry.rank <= last_candidate_rank_ ? Relevance::candidate : Relevance::reserve;
  }
  return standing;
}

double FleetLedger::get_cut_mw(std::uint32_t rank) const {
  double cut_mw = 0;
  for (const Entry* entry : std::span(ranking_).first(rank + 1)) {
    if (entry != nullptr &&
        (entry->observation.opened >= census_time_ || entry->load_class == LoadClass::following)) {
      cut_mw += entry->load_mw;
    }
  }
  return cut_mw;
}

bool FleetLedger::is_complete() const {
  return std::all_of(entries_.begin(), entries_.end(), [&](const Entry& entry) {
    const bool is_load_unknown =
        entry.armed_time == distant_past && onset_ - entry.observation.opened < max_table_gap;
    return entry.rank != 0 && entry.first_planned <= onset_ && !is_load_unknown;
  });
}

}  // namespace zomara
