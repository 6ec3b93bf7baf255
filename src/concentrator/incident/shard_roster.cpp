#include "concentrator/incident/shard_roster.hpp"

#include <algorithm>
#include <numeric>

#include "common/protocol/routing.hpp"
#include "common/protocol/table_orders.hpp"
#include "concentrator/incident/rank_histogram.hpp"

namespace zomara {
namespace {

/// A relay reports to each of its two concentrators at every second sample.
constexpr Duration report_period = 2 * sample_period;

/// One missing report makes a relay unconfirmed, and three exclude it from rounds.
constexpr Duration min_overdue_time = report_period + 6ms;
constexpr Duration min_exclusion_time = 3 * report_period + sample_period / 2;

/// A relay that returns is counted after this time. Two concentrators can date that, or its
/// exclusion, a report apart, so around both it is unconfirmed.
constexpr Duration admission_time = report_period + sample_period;

/// For this long after it misses a round, a relay counts only while it receives summaries.
constexpr Duration missed_round_time = 5s;

/// A relay whose reports are later than this counts as silent: its opening would be reported after
/// its load had been replaced.
constexpr Duration max_report_delay = 200ms;

/// A partner repeats its gaps at each sample.
constexpr Duration partner_gap_timeout = 3 * sample_period;

/// With the rest of a summary, this fills a datagram.
constexpr std::size_t max_excluded_count = 600;

}  // namespace

std::uint32_t ShardRoster::Relay::find_rank(std::uint64_t order_id) const {
  return order_id == first_order_id ? first_rank : read_rank(order_id);
}

std::uint32_t ShardRoster::Relay::read_rank(std::uint64_t order_id) const {
  const std::optional<int> index =
      slice ? find_order_index(slice->header(), order_id) : std::nullopt;
  if (!index || row->state() == wire::FEEDER_DISARMED) {
    return 0;
  }
  const wire::RankPosition& position = row->positions(*index);
  // With no armed load to displace, rounds count shadowed relays, and so get their true size.
  const bool has_armed_load = slice->header().orders(*index).sheddable_mw() > 0;
  return position.is_blocked() || (position.is_shadowed() && has_armed_load) ? 0 : position.rank();
}

ShardRoster::ShardRoster(const Grid& grid, const SystemOptions& options,
                         std::uint32_t concentrator_index, std::uint32_t concentrator_count)
    : grid_(&grid),
      concentrator_index_(concentrator_index),
      opening_timeout_(ShedSchedule(options).opening_timeout),
      sample_delay_(get_sample_delay(options)),
      overdue_time_(min_overdue_time + get_sample_jitter(options)),
      exclusion_time_(min_exclusion_time + get_sample_jitter(options)),
      relay_indexes_(grid.feeders.size(), grid.feeders.size()) {
  for (const SubstationId id : list_served_substations(
           grid, {Role::concentrator, concentrator_index}, concentrator_count)) {
    const ConcentratorPair pair = get_concentrators(grid[id], concentrator_count);
    stations_.push_back({.id = id, .first_relay = static_cast<std::uint32_t>(relays_.size())});
    for (const FeederId feeder : grid[id].feeders) {
      relay_indexes_[to_index(feeder)] = relays_.size();
      relay_ids_.push_back(to_node(feeder));
      relays_.push_back({feeder, pair[0].index + pair[1].index - concentrator_index,
                         static_cast<std::uint32_t>(stations_.size() - 1)});
      relays_.back().load_mw = grid[feeder].peak_mw;
    }
  }
}

void ShardRoster::add_rows(const std::shared_ptr<const wire::TableSlice>& slice) {
  const auto is_valid_position = [this](const wire::RankPosition& position) {
    return position.rank() <= grid_->feeders.size();
  };
  if (slice->header().feeder_count() > tabled_feeder_count_) {
    tabled_feeder_count_ = slice->header().feeder_count();
    untabled_relay_count_ = std::ranges::count_if(relays_, [this](const Relay& relay) {
      return to_index(relay.feeder) >= tabled_feeder_count_;
    });
  }
  for (const wire::TableRow& row : slice->rows()) {
    if (row.feeder() >= relay_indexes_.size() || relay_indexes_[row.feeder()] >= relays_.size() ||
        row.positions_size() != slice->header().orders_size() ||
        !std::ranges::all_of(row.positions(), is_valid_position) || !std::isfinite(row.load_mw())) {
      continue;
    }
    Relay& relay = relays_[relay_indexes_[row.feeder()]];
    row_count_ += relay.slice ? 0 : 1;
    if (!relay.slice || slice->header().planned_ns() > relay.slice->header().planned_ns()) {
      relay.slice = slice;
      relay.row = &row;
      relay.planned_time = to_grid_time(slice->header().planned_ns());
      relay.first_order_id = row.positions().empty() ? 0 : slice->header().orders(0).order_id();
      relay.first_rank = relay.read_rank(relay.first_order_id);
      relay.load_mw = relay.is_open || row.load_mw() == 0 ? relay.load_mw : row.load_mw();
    }
  }
}

void ShardRoster::add_report(GridTime now, const Report& report) {
  if (now - report.sample_time > sample_delay_ + max_report_delay) {
    return;
  }
  if (now - arrival_time_ > listed_opening_count / 4 * sample_period) {
    return_index_ = to_sample_index(now);
  }
  // If every relay was silent, this concentrator was, and its relays are not returning ones.
  if (now - std::exchange(arrival_time_, now) > overdue_time_) {
    first_arrival_time_ = now;
  }
  Relay& relay = relays_[relay_indexes_.at(to_index(report.feeder))];
  const bool was_follower = now - first_arrival_time_ < exclusion_time_ ||
                            (relay.is_follower() && now - relay.arrival_time < exclusion_time_);
  const Readiness readiness = report.protection.readiness;
  if (readiness == Readiness::opening && relay.readiness != Readiness::opening) {
    relay.command_time = report.sample_time + sample_delay_;
  }
  // The breaker has not been read since its command, so it may open until the relay's next reports.
  if (readiness == Readiness::opening && !report.breaker) {
    relay.command_time =
        std::max(relay.command_time, report.sample_time + 2 * report_period - opening_timeout_);
  }
  const Duration round_age = report.sample_time - relay.round_expiry;
  relay.has_missed_round = round_age > 0s && round_age < missed_round_time;
  relay.readiness = readiness;
  relay.report_time = report.sample_time;
  relay.arrival_time = now;
  relay.ready_time = was_follower ? relay.ready_time : now;
  read_breakers(now, stations_[relay.station], report);
  if (relay.is_undated && to_sample_index(report.sample_time) >= relay.opening_index) {
    date_opening(now, relay, report);
  }
}

/// An opening of this incident that is too old to be listed at its own sample stays at the sample
/// that showed it.
void ShardRoster::date_opening(GridTime now, Relay& relay, const Report& report) const {
  relay.is_undated = false;
  const SampleIndex index = to_sample_index(report.sample_time - report.load_age_ms * 1ms);
  if (index < onset_index_ || to_sample_index(now) - index < listed_opening_count / 2) {
    relay.opening_index = std::min(relay.opening_index, index);
  }
}

void ShardRoster::read_breakers(GridTime now, Station& station, const Report& report) {
  if (report.sample_time <= station.read_time) {
    return;
  }
  const bool is_first_reading = station.read_time == distant_past;
  const bool ends_gap = is_unheard(now, station);
  if (ends_gap) {
    station.gap = {to_sample_index(station.read_time), to_sample_index(report.sample_time)};
  }
  station.read_time = report.sample_time;
  station.arrival_time = now;
  const std::uint64_t mask = report.protection.open_breakers;
  if (std::exchange(station.open_breakers, mask) == mask) {
    return;
  }
  const std::size_t count = (*grid_)[(*grid_)[report.feeder].substation].feeders.size();
  for (std::size_t index = 0; index < count; ++index) {
    Relay& relay = relays_[station.first_relay + index];
    const bool is_open = (mask >> index & 1) != 0;
    if (std::exchange(relay.is_open, is_open) != is_open && !is_first_reading) {
      last_opening_index_ = relay.opening_index = to_sample_index(report.sample_time);
      relay.has_moved_in_gap = ends_gap;
      relay.is_undated = ends_gap && is_open;
    }
  }
}

bool ShardRoster::is_unheard(GridTime now, const Station& station) const {
  return now - station.arrival_time > overdue_time_ + sample_period;
}

std::vector<wire::SubstationGap> ShardRoster::list_gaps(GridTime now) const {
  std::vector<wire::SubstationGap> gaps;
  for (const Station& station : stations_) {
    const bool is_lasting = is_unheard(now, station);
    if (is_lasting || to_sample_index(now) - station.gap.last_index < listed_opening_count) {
      wire::SubstationGap& gap = gaps.emplace_back();
      gap.set_substation(to_index(station.id));
      gap.set_first_index(is_lasting ? to_sample_index(station.read_time)
                                     : station.gap.first_index);
      gap.set_return_index(is_lasting ? 0 : station.gap.last_index);
    }
  }
  return gaps;
}

void ShardRoster::add_partner_gap(GridTime now, std::uint32_t sender,
                                  const wire::SubstationGap& gap) {
  const auto station = std::ranges::lower_bound(
      stations_, gap.substation(), {}, [](const Station& item) { return to_index(item.id); });
  if (station == stations_.end() || to_index(station->id) != gap.substation() ||
      relays_[station->first_relay].partner != sender) {
    return;
  }
  const bool is_lasting = gap.return_index() == 0;
  const SampleIndex last_index = to_sample_index(now + partner_gap_timeout);
  station->partner_gap = {gap.first_index(),
                          is_lasting ? last_index : std::min(gap.return_index(), last_index)};
  station->partner_gap_time = is_lasting ? now : distant_past;
}

GridTime ShardRoster::get_table_time() const {
  GridTime time = GridTime::max();
  for (const Relay& relay : relays_) {
    time = relay.slice ? std::min(time, relay.planned_time) : time;
  }
  return time == GridTime::max() ? GridTime() : time;
}

bool ShardRoster::is_current(GridTime now) const {
  return row_count_ + untabled_relay_count_ >= relays_.size() &&
         (relays_.empty() ||
          (now - arrival_time_ <= overdue_time_ && now - first_arrival_time_ > overdue_time_));
}

void ShardRoster::apply_round(wire::IncidentSummary& summary) {
  const wire::ShedRound& round = summary.round();
  const GridTime time = to_grid_time(round.issued_ns());
  std::vector<std::uint32_t> excluded;
  for (Relay& relay : relays_) {
    const std::uint32_t rank = relay.find_rank(round.order_id());
    if (rank == 0 || rank > round.rank() || relay.is_open ||
        relay.readiness == Readiness::opening) {
      continue;
    }
    relay.has_missed_round =
        time > relay.round_expiry && time - relay.round_expiry < missed_round_time;
    const bool is_counted = relay.is_follower() && time - relay.arrival_time < exclusion_time_ &&
                            time - relay.ready_time >= admission_time &&
                            relay.arrival_time > relay.ready_time;
    if (is_counted || excluded.size() == max_excluded_count) {
      relay.round_expiry = to_grid_time(round.expiry_ns());
    } else {
      excluded.push_back(to_index(relay.feeder));
    }
  }
  std::ranges::sort(excluded);
  std::adjacent_difference(excluded.begin(), excluded.end(), excluded.begin());
  summary.mutable_excluded_feeders()->Assign(excluded.begin(), excluded.end());
}

/// Only a reading after the latest possible opening shows that a breaker has stayed closed.
bool ShardRoster::may_still_open(GridTime now, const Relay& relay) const {
  const bool has_commanded = relay.command_time > relay.round_expiry - 1s;
  if (!has_commanded && relay.report_time > relay.round_expiry &&
      relay.readiness != Readiness::unable) {
    return false;
  }
  const GridTime deadline =
      (has_commanded ? relay.command_time : relay.round_expiry - sample_period) + opening_timeout_;
  return stations_[relay.station].read_time < deadline && now < deadline + exclusion_time_;
}

/// Each of two concentrators counts half of an opening, unless one was away when it may have
/// happened.
float ShardRoster::get_opening_share(const Relay& relay, const wire::ShardLoad& load) const {
  if (!load.return_indexes().empty()) {
    const SampleIndex own_index = load.return_indexes(static_cast<int>(concentrator_index_));
    const SampleIndex partner_index = load.return_indexes(static_cast<int>(relay.partner));
    if (own_index != partner_index &&
        relay.opening_index <= std::max(own_index, partner_index) + count_samples(report_period)) {
      return own_index < partner_index ? 1 : 0;
    }
  }
  const Station& station = stations_[relay.station];
  const Gap& partner_gap = station.partner_gap;
  if (relay.has_moved_in_gap && partner_gap.last_index > station.gap.first_index &&
      partner_gap.last_index >= relay.opening_index &&
      partner_gap.first_index < relay.opening_index) {
    // Both missed it, and the first to return counts it.
    const SampleIndex lead = partner_gap.last_index - station.gap.last_index;
    return lead == 0 ? 0.5F : lead > 0 ? 1 : 0;
  }
  if (relay.has_moved_in_gap) {
    return 0;
  }
  return relay.opening_index > partner_gap.first_index &&
                 relay.opening_index <= partner_gap.last_index
             ? 1
             : 0.5F;
}

/// For a closed feeder whose other concentrator is present. A concentrator that stops hearing a
/// substation keeps its half, as unconfirmed, until the partner has had time to take it over.
float ShardRoster::get_load_share(GridTime now, const Station& station) const {
  if (now - station.partner_gap_time <= partner_gap_timeout) {
    return is_unheard(now, station) ? 0.5F : 1;
  }
  return now - station.arrival_time > exclusion_time_ + sample_period ? 0 : 0.5F;
}

void ShardRoster::write_openings(wire::ShardLoad& load) const {
  std::array<std::array<float, 2>, listed_opening_count> opened_mw{};
  for (const Relay& relay : relays_) {
    const SampleIndex age = load.sample_index() - relay.opening_index;
    if (age < 0 || age >= listed_opening_count ||
        (relay.is_undated && age <= count_samples(exclusion_time_))) {
      continue;
    }
    const bool is_shared = std::ranges::count(load.absent_concentrators(), relay.partner) == 0;
    opened_mw[age][relay.readiness == Readiness::switched || !relay.is_open ? 1 : 0] +=
        (is_shared ? get_opening_share(relay, load) : 1) *
        (relay.is_open ? relay.load_mw : -relay.load_mw);
  }
  for (std::size_t age = 0; age < opened_mw.size(); ++age) {
    if (opened_mw[age] != std::array<float, 2>{}) {
      load.add_opening_ages(age);
      load.add_automatic_mw(opened_mw[age][0]);
      load.add_manual_mw(opened_mw[age][1]);
    }
  }
}

void ShardRoster::write_load(GridTime now, wire::ShardLoad& load) const {
  const std::size_t rank_count = grid_->feeders.size();
  RankHistogram available(rank_count, RankHistogram::fine_bin_count);
  RankHistogram unconfirmed(rank_count, RankHistogram::coarse_bin_count);
  RankHistogram silent = unconfirmed;
  RankHistogram unobserved = unconfirmed;
  load.set_sample_index(to_sample_index(now) + 1);
  for (const Relay& relay : relays_) {
    const bool is_shared = std::ranges::count(load.absent_concentrators(), relay.partner) == 0;
    const float signed_mw =
        relay.load_mw * (is_shared ? get_load_share(now, stations_[relay.station]) : 1);
    const float mw = std::max(signed_mw, 0.0F);
    load.set_relay_count(load.relay_count() + (is_shared ? 0.5F : 1));
    const SampleIndex age = load.sample_index() - relay.opening_index;
    const std::uint32_t rank = relay.find_rank(load.order_id());
    if (rank == 0 || relay.readiness == Readiness::switched) {
      continue;
    }
    const Duration silence = now - relay.arrival_time;
    if (now - relay.round_expiry > 1s &&
        (relay.is_open ? age < listed_opening_count / 4 && silence > exclusion_time_
                       : relay.readiness == Readiness::opening && silence < exclusion_time_)) {
      load.set_commanded_rank(std::max(load.commanded_rank(), rank));
    }
    if (relay.is_open) {
      continue;
    }
    if (is_unheard(now, stations_[relay.station])) {
      unobserved.add_load(rank, mw);
    }
    if (may_still_open(now, relay)) {
      if (silence > overdue_time_ && relay.readiness != Readiness::opening) {
        load.set_pending_mw(load.pending_mw() + mw);
      } else {
        load.set_opening_mw(load.opening_mw() + signed_mw);
      }
    } else if (!relay.is_follower() || silence > exclusion_time_ + sample_period) {
      const bool is_stuck =
          relay.readiness == Readiness::unable && now - relay.command_time < missed_round_time / 2;
      silent.add_load(rank, is_stuck ? 0 : mw);
    } else if (silence > overdue_time_ || now - relay.ready_time < 2 * admission_time) {
      unconfirmed.add_load(rank, mw);
    } else {
      available.add_load(rank, mw);
    }
  }
  available.write_message(*load.mutable_available());
  unconfirmed.write_message(*load.mutable_unconfirmed());
  silent.write_message(*load.mutable_silent());
  unobserved.write_message(*load.mutable_unobserved());
  write_openings(load);
}

}  // namespace zomara
