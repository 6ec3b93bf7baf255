#include "relay/decision/fleet_ledger.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/protocol/table_limits.hpp"
#include "relay/decision/scope.hpp"
#include "relay/decision/table_latch.hpp"

namespace zomara {
namespace {

/// A top-up is at most this share of the load, besides what replaces silent relays.
constexpr double candidate_load_share = 0.05;
/// The scope moves past the cut, ready for a further loss, once the busiest samples are over.
constexpr Duration scope_extension_delay = 300ms;
/// More failures than the fault budget are more probably an overloaded host.
constexpr double max_plausible_failed_share = 0.11;
constexpr Duration deadline_extension = 300ms;

}  // namespace

FleetLedger::FleetLedger(std::size_t feeder_count, const std::vector<FeederId>& served_feeders,
                         const SystemOptions& options)
    : use_silent_allowance_(options.use_silent_allowance),
      use_breaker_positions_(options.use_breaker_positions),
      table_(feeder_count),
      entries_(feeder_count),
      merged_reading_times_(feeder_count, distant_past),
      cut_mw_(feeder_count + 1) {
  for (const FeederId feeder : served_feeders) {
    entries_[to_index(feeder)].account = RelayAccount(true);
  }
}

void FleetLedger::add_slice(const std::shared_ptr<const wire::TableSlice>& slice) {
  for (const wire::TableRow& row : slice->rows()) {
    if (row.feeder() < entries_.size()) {
      const FeederObservation& observation = get_observation(FeederId{row.feeder()});
      table_.add_row(slice, row, observation.is_open ? observation.read_time : distant_past);
    }
  }
  // A concentrator that restarts in an incident joins it before its first table arrives.
  if (!has_order_ && onset_ != distant_past) {
    latch_order(onset_);
  }
}

void FleetLedger::adopt_order(std::uint64_t order_id) {
  has_order_ = true;
  if (!is_complete() && order_id != table_.get_order_id()) {
    table_.latch_order(order_id);
  }
}

void FleetLedger::latch_order(GridTime onset) {
  onset_ = onset;
  has_order_ = !table_.get_header().orders().empty();
  if (has_order_) {
    table_.latch_order(get_active_order_id(table_.get_header(), onset));
  }
}

void FleetLedger::begin_incident(GridTime census_time) {
  highest_cut_rank_ = 0;
  last_scope_rank_ = find_last_scope_rank(1);
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    const std::uint32_t rank = table_[FeederId{index}].rank;
    entry.is_in_scope = rank != 0 && rank <= last_scope_rank_;
    entry.account.reset_state(census_time, entry.is_in_scope);
    entry.load_class = LoadClass::inactive;
    entry.standing = {};
  }
}

void FleetLedger::begin_census(GridTime time, Duration poll_delay) {
  census_time_ = time;
  poll_relays(time, poll_delay);
}

void FleetLedger::poll_relays(GridTime time, Duration delay) {
  for (Entry& entry : entries_) {
    if (entry.is_in_scope && !entry.account.observation.is_open) {
      entry.account.request_signal(time, delay);
    }
  }
}

void FleetLedger::record_signal(FeederId sender, const std::vector<FeederId>& substation_feeders,
                                const wire::IncidentSignal& signal) {
  const GridTime time = to_grid_time(signal.sample_ns());
  const auto merge_observation = [&](FeederId feeder, const FeederObservation& observation) {
    if (feeder == sender || use_breaker_positions_) {
      get_account(feeder).observation.merge_with(observation);
    }
  };
  if (!signal.is_status_lost()) {
    merge_observation(sender, {.heard_time = time, .readiness = signal.readiness()});
  }
  for (const wire::BreakerOpening& opening : signal.openings()) {
    merge_observation(substation_feeders[opening.breaker_index()],
                      {.opened_time = time - opening.age_ms() * 1ms});
  }
  // Every relay of a substation reads the same positions at one sample.
  GridTime& merged_time = merged_reading_times_[to_index(substation_feeders.front())];
  if (use_breaker_positions_ && std::exchange(merged_time, time) == time) {
    return;
  }
  for (std::size_t index = 0; index < substation_feeders.size(); ++index) {
    merge_observation(
        substation_feeders[index],
        {.read_time = time, .is_open = ((signal.open_breakers() >> index) & 1U) != 0});
  }
}

void FleetLedger::record_status_timeout(FeederId feeder, GridTime time, Duration lateness) {
  Entry& entry = entries_[to_index(feeder)];
  // Inside the scope its requests have been answered, so part of the timeout has passed.
  const Duration answered = std::exchange(entry.is_in_scope, true)
                                ? std::clamp<Duration>(time - census_time_, 0s, 2 * sample_period)
                                : 0s;
  entry.account.request_signal(time, 2 * lateness - answered);
}

std::uint32_t FleetLedger::find_last_scope_rank(std::uint32_t first_rank) const {
  double remaining_mw = get_scope_mw(table_.get_header());
  std::uint32_t rank = first_rank;
  for (; rank < entries_.size(); ++rank) {
    const std::optional<FeederId> feeder = table_.get_ranking()[rank];
    remaining_mw -= feeder && !table_[*feeder].is_disarmed ? table_[*feeder].load_mw : 0;
    if (remaining_mw < 0) {
      break;
    }
  }
  return rank;
}

Duration FleetLedger::get_deadline_extension(const FleetTimes& times) const {
  std::size_t failed_count = 0;
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    const RelayAccount& account = entries_[index].account;
    if (account.has_failed(times, 0s) && !account.observation.is_open &&
        table_[FeederId{index}].can_open(onset_)) {
      ++failed_count;
    }
  }
  const bool is_overloaded = static_cast<double>(failed_count) >
                             max_plausible_failed_share * static_cast<double>(entries_.size());
  return is_overloaded || !use_silent_allowance_ ? deadline_extension : 0s;
}

bool FleetLedger::classify_feeders(const FleetTimes& times, std::uint32_t cut_rank) {
  highest_cut_rank_ = std::max(highest_cut_rank_, cut_rank);
  if (highest_cut_rank_ + entries_.size() / 50 > last_scope_rank_ ||
      times.as_of - census_time_ >= scope_extension_delay) {
    last_scope_rank_ = find_last_scope_rank(highest_cut_rank_ + 1);
  }
  const Duration extension = get_deadline_extension(times);
  RankPass pass{.cut_rank = cut_rank,
                .candidate_mw = candidate_load_share * table_.get_header().load_mw()};
  bool has_changed = false;
  has_ranking_ = true;
  partial_until_ = distant_past;
  earlier_shed_mw_ = silent_extent_mw_ = 0;
  for (std::uint32_t rank = 1; rank < cut_mw_.size(); ++rank) {
    const std::optional<FeederId> feeder = fetch_ranked_feeder(rank);
    has_ranking_ = has_ranking_ && feeder && table_[*feeder].last_planned > onset_ - table_max_age;
    cut_mw_[rank] = cut_mw_[rank - 1];
    if (!feeder) {
      continue;
    }
    if (!knows_load_at_onset(*feeder)) {
      partial_until_ = std::max(partial_until_, table_[*feeder].first_planned);
    }
    Entry& entry = entries_[to_index(*feeder)];
    const LoadClass load_class = classify_feeder(*feeder, times, rank <= cut_rank, extension);
    has_changed = std::exchange(entry.load_class, load_class) != load_class || has_changed;
    add_to_sums(rank, entry, table_[*feeder].load_mw, pass);
    update_standing(rank, entry, table_[*feeder].load_mw, times, pass);
  }
  // Relays fail in groups, and the heartbeat would find the rest of the group much later.
  if (pass.has_new_silence && times.complete - poll_time_ >= signal_period) {
    poll_time_ = times.complete;
    poll_relays(poll_time_, times.as_of - poll_time_ + times.lateness);
  }
  return has_changed;
}

void FleetLedger::add_to_sums(std::uint32_t rank, const Entry& entry, double load_mw,
                              RankPass& pass) {
  const LoadClass load_class = entry.load_class;
  if (load_class == LoadClass::opened && entry.account.observation.is_switched()) {
    return;
  }
  if ((load_class >= LoadClass::following && load_class <= LoadClass::overdue) ||
      entry.account.observation.opened_time >= census_time_) {
    cut_mw_[rank] += load_mw;
  } else if (load_class == LoadClass::opened) {
    earlier_shed_mw_ += load_mw;
  } else if (load_class != LoadClass::inactive) {
    pass.silent_mw += std::abs(load_mw);
  }
  if (load_class >= LoadClass::overdue) {
    silent_extent_mw_ = cut_mw_[rank] + earlier_shed_mw_ + pass.silent_mw;
  }
}

void FleetLedger::update_standing(std::uint32_t rank, Entry& entry, double load_mw,
                                  const FleetTimes& times, RankPass& pass) const {
  const wire::Participation participation = entry.account.get_participation();
  if (participation == wire::PARTICIPATION_AWAITED &&
      entry.standing == RelayStanding{wire::PARTICIPATION_LATE, Relevance::covered}) {
    pass.has_new_silence = true;
  }
  entry.standing = {participation};
  if (entry.load_class < LoadClass::following || !entry.is_in_scope ||
      entry.account.is_opening(times)) {
    return;
  }
  const Relevance past_cut = pass.candidate_mw >= 0 ? Relevance::candidate : Relevance::reserve;
  entry.standing.relevance = rank <= pass.cut_rank ? Relevance::covered : past_cut;
  const bool is_following = entry.load_class == LoadClass::following;
  if (pass.candidate_mw >= 0 && (!is_following || rank > highest_cut_rank_)) {
    pass.candidate_mw += is_following ? -load_mw : load_mw;
  }
}

FleetLedger::LoadClass FleetLedger::classify_feeder(FeederId feeder, const FleetTimes& times,
                                                    bool is_covered, Duration extension) {
  Entry& entry = entries_[to_index(feeder)];
  RelayAccount& account = entry.account;
  const FeederObservation& observation = account.observation;
  if (observation.is_open && observation.read_time >= onset_) {
    return observation.opened_time >= onset_ ? LoadClass::opened : LoadClass::inactive;
  }
  const bool has_replied = observation.heard_time >= census_time_;
  // A feeder that has just been restored acts before a table arms it.
  const bool is_restored = has_replied && observation.opened_time != distant_past &&
                           observation.readiness != wire::READINESS_UNABLE &&
                           !table_[feeder].is_blocked;
  if (!table_[feeder].can_open(onset_) && !is_restored) {
    return LoadClass::inactive;
  }
  entry.is_in_scope = entry.is_in_scope || has_replied || table_[feeder].rank <= last_scope_rank_;
  if (entry.is_in_scope) {
    account.update_state(times, is_covered, extension);
  }
  if (account.is_replaceable(times)) {
    return account.is_observed(times) ? LoadClass::silent_closed : LoadClass::silent_unobserved;
  }
  if (account.is_overdue(times)) {
    return LoadClass::overdue;
  }
  return has_replied ? LoadClass::following : LoadClass::awaited;
}

bool FleetLedger::knows_load_at_onset(FeederId feeder) const {
  const TabledFeeder& row = table_[feeder];
  const bool is_load_unknown = row.armed_time == distant_past &&
                               onset_ - get_observation(feeder).opened_time < max_table_gap;
  return row.first_planned <= onset_ && !is_load_unknown;
}

}  // namespace zomara
