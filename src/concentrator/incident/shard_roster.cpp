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

/// One missing report makes a relay unconfirmed, and three exclude it once it has missed a round.
constexpr Duration min_overdue_time = report_period + 6ms;
constexpr Duration min_exclusion_time = 3 * report_period + sample_period / 2;

/// A relay that returns is counted after this time. Two concentrators can date that, or its
/// exclusion, a report apart, so around both it is unconfirmed.
constexpr Duration admission_time = report_period + sample_period;

/// For this long after it misses a round, a relay counts only while it receives summaries.
constexpr Duration missed_round_time = 5s;

/// A relay that has received a round reports that it is connected for at least this long after the
/// round's expiry.
constexpr Duration receipt_time = 2 * report_period;

/// Tables arm a relay for this long after a report. To skip it would break the order, so it is
/// unconfirmed until then, unless it misses a round.
constexpr Duration late_relay_timeout = 1s;

/// The mean delay is over about this many reports of each relay.
constexpr int averaged_report_count = 5;

/// A larger reading is suspect, and only a coordinator can check it.
constexpr double max_peak_ratio = 1.5;

/// A partner repeats its gaps at each sample.
constexpr Duration partner_gap_timeout = 3 * sample_period;

/// With the rest of a summary, this fills a datagram.
constexpr std::size_t max_excluded_count = 600;

}  // namespace

/// The error grows until generation shows the change. Generation does not show which of the unheard
/// loads has fallen, so each may still be as it was measured.
float ShardRoster::Relay::compute_error_share(Duration silence) const {
  constexpr double share_per_s = 0.02;
  constexpr double max_share = 0.08;
  if (silence <= max_load_age || load_mw <= 0) {
    return 0;
  }
  return std::max<float>(std::min(share_per_s * to_seconds(silence - max_load_age), max_share),
                         measured_mw / load_mw - 1);
}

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

bool ShardRoster::Relay::may_be_late(GridTime now, Duration timeout) const {
  return is_follower() && now - contact_time < timeout &&
         contact_time - first_contact_time >= admission_time &&
         (now <= first_round_expiry || now - round_expiry >= missed_round_time);
}

ShardRoster::ShardRoster(const Grid& grid, const SystemOptions& options,
                         std::uint32_t concentrator_index, std::uint32_t concentrator_count)
    : grid_(&grid),
      has_backup_trip_(options.has_backup_trip()),
      opening_timeout_(ShedSchedule(options).opening_timeout),
      sample_delay_(get_sample_delay(options)),
      network_delay_(from_seconds(options.network_delay_s)),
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
      relay.measured_mw = row.state() == wire::FEEDER_ARMED ? relay.load_mw : relay.measured_mw;
    }
  }
}

void ShardRoster::add_report(GridTime now, const Report& report) {
  const Duration delay = now - report.sample_time - sample_delay_;
  if (delay >= late_relay_timeout) {
    return;
  }
  Relay& relay = relays_[relay_indexes_.at(to_index(report.feeder))];
  record_contact(now, relay);
  mean_delay_s_ += (to_seconds(delay) - mean_delay_s_) / (averaged_report_count * relays_.size());
  if (delay > get_max_report_delay()) {
    return read_breakers(now, stations_[relay.station], report);
  }
  // If every relay was silent, this concentrator was, and its relays are not returning ones.
  if (now - std::exchange(arrival_time_, now) > overdue_time_) {
    first_arrival_time_ = now;
  }
  relay.own_arrival_time = now;
  if (has_backup_trip_) {
    update_substation_readiness(now, report, stations_[relay.station]);
  } else {
    update_readiness(now, report, report.protection.readiness, relay);
  }
  read_breakers(now, stations_[relay.station], report);
  // A relay that has just reconnected can open before a table replaces the estimate of its load.
  // After a pause its filtered load can be older than that estimate, so only an export is used.
  if (relay.row != nullptr && relay.row->state() == wire::FEEDER_SILENT && !relay.is_open &&
      report.protection.is_sample_valid && report.load_mw < 0 && report.sampled_load_mw < 0 &&
      report.load_age_ms * 1ms <= max_load_age &&
      std::abs(report.load_mw) <= std::abs((*grid_)[relay.feeder].peak_mw) * max_peak_ratio) {
    relay.load_mw = relay.measured_mw = report.load_mw;
  }
  if (relay.is_undated && to_sample_index(report.sample_time) >= relay.opening_index) {
    // A relay that has restarted does not know the age of its opening.
    relay.opening_index = std::clamp(to_sample_index(report.sample_time - report.load_age_ms * 1ms),
                                     relay.previous_index + 1, relay.opening_index);
    relay.is_undated = false;
  }
}

void ShardRoster::record_contact(GridTime now, Relay& relay) {
  if (now - std::exchange(relay.contact_time, now) >= late_relay_timeout || !relay.is_follower()) {
    relay.first_contact_time = now;
  }
}

void ShardRoster::update_readiness(GridTime now, const Report& report, Readiness readiness,
                                   Relay& relay) {
  const bool was_follower = now - first_arrival_time_ < exclusion_time_ ||
                            (relay.is_follower() && now - relay.arrival_time < exclusion_time_);
  if (readiness == Readiness::opening && relay.readiness != Readiness::opening) {
    // If the sample reached the relay late, the command followed it by as much.
    relay.command_time = now - std::min(now - report.sample_time - sample_delay_, network_delay_);
  }
  // The breaker has not been read since its command, so it may open until the relay's next reports.
  if (readiness == Readiness::opening && report.feeder == relay.feeder && !report.breaker) {
    relay.command_time =
        std::max(relay.command_time, report.sample_time + 2 * report_period - opening_timeout_);
  }
  const Duration round_age = report.sample_time - relay.round_expiry;
  relay.has_missed_round = round_age > 0s && round_age < missed_round_time;
  // Otherwise each round would find only those of a disconnected block that it includes.
  const Duration age = report.sample_time - checked_expiry_;
  const bool shows_receipt = age > 0s && age <= receipt_time;
  is_round_received_ |= shows_receipt && readiness == Readiness::connected;
  if (readiness != Readiness::ready) {
    relay.unreceived_expiry = distant_past;
  } else if (shows_receipt && is_round_received_) {
    relay.unreceived_expiry = checked_expiry_;
  }
  relay.readiness = readiness;
  relay.report_time = report.sample_time;
  relay.arrival_time = now;
  relay.ready_time = was_follower ? relay.ready_time : now;
}

void ShardRoster::update_substation_readiness(GridTime now, const Report& report,
                                              Station& station) {
  // A relay that does not have `backup_trip` yet sends no masks.
  ProtectionStatus status = report.protection;
  const std::uint64_t own_bit = std::uint64_t{1} << (*grid_)[report.feeder].breaker_index;
  status.commanded_breakers |= status.readiness == Readiness::opening ? own_bit : 0;
  status.operable_breakers |=
      status.readiness == Readiness::ready || status.readiness == Readiness::connected ? own_bit
                                                                                       : 0;
  const std::uint64_t renewed_breakers =
      station.coverage.add_report(to_sample_index(report.sample_time), status);
  const std::size_t count = (*grid_)[station.id].feeders.size();
  for (std::uint32_t breaker = 0; breaker < count; ++breaker) {
    Relay& relay = relays_[station.first_relay + breaker];
    const bool is_own = relay.feeder == report.feeder;
    if (!is_own && (renewed_breakers >> breaker & 1) == 0) {
      continue;
    }
    const bool is_switched = is_own ? report.protection.readiness == Readiness::switched
                                    : relay.readiness == Readiness::switched &&
                                          now - relay.own_arrival_time < late_relay_timeout;
    Readiness readiness =
        is_switched ? Readiness::switched : station.coverage.get_readiness(breaker);
    const bool is_stuck = !relay.is_open && relay.movement_arrival_time < relay.command_time &&
                          now - relay.command_time < ShedSchedule::incident_count * sample_period;
    // A relay that missed the round does not know that the breaker has ignored it.
    if (is_stuck && now - relay.command_time < missed_round_time &&
        (readiness == Readiness::connected || readiness == Readiness::ready)) {
      readiness = Readiness::unable;
    }
    if (is_own || (report.sample_time >= relay.report_time &&
                   (is_stuck || station.coverage.is_listed(breaker)))) {
      record_contact(now, relay);
      update_readiness(now, report, readiness, relay);
    }
  }
}

Duration ShardRoster::get_max_report_delay() const {
  return std::clamp(from_seconds(2 * mean_delay_s_), usual_report_delay_limit,
                    overload_report_delay_limit);
}

void ShardRoster::record_deep_fall(GridTime now) {
  if (now - std::exchange(deep_fall_end_, now) > admission_time) {
    deep_fall_start_ = now;
  }
}

/// Whether either of its concentrators may include it as a late relay in a round issued at `now`.
bool ShardRoster::may_count_late_relay(GridTime now, const Relay& relay) const {
  return relay.may_be_late(now, late_relay_timeout) &&
         (now - deep_fall_start_ < admission_time || now - deep_fall_end_ > admission_time);
}

/// An opening that a neighbour shows after a gap may belong to an earlier incident.
bool ShardRoster::awaits_date(GridTime now, const Relay& relay) const {
  return relay.is_undated && now - relay.movement_arrival_time <= exclusion_time_;
}

void ShardRoster::read_breakers(GridTime now, Station& station, const Report& report) {
  if (report.sample_time <= station.read_time) {
    return;
  }
  const bool is_first_reading = station.read_time == distant_past;
  start_time_ = start_time_ == distant_past ? now : start_time_;
  const bool ends_gap = is_unheard(now, station);
  if (now - report.sample_time <= sample_delay_ + get_max_report_delay()) {
    station.return_time = ends_gap ? now : station.return_time;
    station.arrival_time = now;
  }
  const SampleIndex index = to_sample_index(report.sample_time);
  const SampleIndex previous_index =
      std::min(to_sample_index(std::exchange(station.read_time, report.sample_time)), index - 1);
  const std::uint64_t mask = report.protection.open_breakers;
  if (std::exchange(station.open_breakers, mask) == mask) {
    return;
  }
  const std::size_t count = (*grid_)[(*grid_)[report.feeder].substation].feeders.size();
  for (std::size_t breaker = 0; breaker < count; ++breaker) {
    Relay& relay = relays_[station.first_relay + breaker];
    const bool is_open = (mask >> breaker & 1) != 0;
    if (std::exchange(relay.is_open, is_open) != is_open && !is_first_reading) {
      last_opening_index_ = to_sample_index(now);
      relay.previous_index = previous_index;
      relay.opening_index = index;
      relay.movement_arrival_time = now;
      relay.is_undated = ends_gap && is_open;
    }
  }
}

/// Whether its other concentrator is present.
bool ShardRoster::is_shared(const Relay& relay, const wire::ShardLoad& load) {
  return std::ranges::count(load.absent_concentrators(), relay.partner) == 0;
}

bool ShardRoster::is_unheard(GridTime now, const Station& station) const {
  return now - station.arrival_time > overdue_time_ + sample_period;
}

std::vector<wire::SubstationGap> ShardRoster::list_gaps(GridTime now) const {
  std::vector<wire::SubstationGap> gaps;
  for (const Station& station : stations_) {
    const bool is_lasting = is_unheard(now, station);
    if (is_lasting || now - station.return_time <= partner_gap_timeout) {
      wire::SubstationGap& gap = gaps.emplace_back();
      gap.set_substation(to_index(station.id));
      gap.set_has_ended(!is_lasting);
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
  station->partner_gap_time = gap.has_ended() ? distant_past : now;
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

void ShardRoster::apply_round(const wire::ShardLoad& load, wire::IncidentSummary& summary) {
  const wire::ShedRound& round = summary.round();
  const GridTime time = to_grid_time(round.issued_ns());
  if (time > checked_expiry_ + receipt_time) {
    checked_expiry_ = to_grid_time(round.expiry_ns());
    is_round_received_ = false;
  }
  std::vector<std::uint32_t> excluded;
  for (Relay& relay : relays_) {
    const std::uint32_t rank = relay.find_rank(round.order_id());
    if (rank == 0 || rank > round.rank() || relay.is_open ||
        relay.readiness == Readiness::opening) {
      continue;
    }
    relay.has_missed_round =
        time > relay.round_expiry && time - relay.round_expiry < missed_round_time;
    const bool is_counted =
        (time - deep_fall_end_ > 2 * admission_time &&
         relay.may_be_late(time, late_relay_timeout - admission_time)) ||
        (relay.is_follower() && time - relay.arrival_time < exclusion_time_ &&
         time - relay.ready_time >= admission_time && relay.arrival_time > relay.ready_time);
    // Its other concentrator may have heard it more recently, and it follows either.
    const bool may_be_counted =
        is_counted || (is_shared(relay, load) && relay.is_follower() &&
                       (time - relay.arrival_time < exclusion_time_ + admission_time ||
                        may_count_late_relay(time, relay)));
    if (may_be_counted || excluded.size() == max_excluded_count) {
      if (time - relay.round_expiry >= missed_round_time) {
        relay.first_round_expiry = to_grid_time(round.expiry_ns());
      }
      relay.round_expiry = to_grid_time(round.expiry_ns());
    }
    if (!is_counted && excluded.size() < max_excluded_count) {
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
  const Station& station = stations_[relay.station];
  const bool was_late =
      relay.first_round_expiry - relay.arrival_time > exclusion_time_ + opening_timeout_;
  // A slow link is still delivering the readings up to the deadline.
  return station.read_time < deadline &&
         (now < deadline + exclusion_time_ || !is_unheard(now, station) ||
          (was_late && now - relay.contact_time < late_relay_timeout &&
           now - deadline < late_relay_timeout));
}

/// For a closed feeder whose other concentrator is present. A concentrator that stops hearing a
/// substation keeps its half, as unconfirmed, until the partner has had time to take it over.
float ShardRoster::get_load_share(GridTime now, const Station& station) const {
  if (now - station.partner_gap_time <= partner_gap_timeout) {
    return is_unheard(now, station) ? 0.5F : 1;
  }
  return now - station.arrival_time > exclusion_time_ + sample_period ? 0 : 0.5F;
}

std::vector<Movement> ShardRoster::list_movements(GridTime now) const {
  std::vector<Movement> movements;
  for (const Relay& relay : relays_) {
    if (now - relay.movement_arrival_time < listed_opening_count * sample_period &&
        !awaits_date(now, relay)) {
      movements.push_back({.feeder = relay.feeder,
                           .previous_index = relay.previous_index,
                           .index = relay.opening_index,
                           .load_mw = relay.load_mw,
                           .is_open = relay.is_open,
                           .is_ordered = relay.readiness == Readiness::switched});
    }
  }
  return movements;
}

GridTime ShardRoster::get_unlisted_time(GridTime now) const {
  GridTime time = start_time_;
  for (const Relay& relay : relays_) {
    if (now - relay.movement_arrival_time >= listed_opening_count * sample_period) {
      time = std::max(time, relay.movement_arrival_time);
    }
  }
  return time;
}

void ShardRoster::write_load(GridTime now, wire::ShardLoad& load) const {
  const std::size_t rank_count = grid_->feeders.size();
  RankHistogram available(rank_count, RankHistogram::fine_bin_count);
  RankHistogram unconfirmed(rank_count, RankHistogram::coarse_bin_count);
  RankHistogram silent = unconfirmed;
  RankHistogram unobserved = unconfirmed;
  for (const Relay& relay : relays_) {
    const float signed_mw =
        relay.load_mw *
        (is_shared(relay, load) ? get_load_share(now, stations_[relay.station]) : 1);
    const float mw = std::max(signed_mw, 0.0F);
    load.set_relay_count(load.relay_count() + (is_shared(relay, load) ? 0.5F : 1));
    const SampleIndex age = to_sample_index(now) + 1 - relay.opening_index;
    const Duration silence = now - relay.arrival_time;
    const Duration own_silence = now - relay.own_arrival_time;
    if (relay.is_open && age < ShedSchedule::incident_count) {
      load.set_opened_error_mw(load.opened_error_mw() +
                               mw * relay.compute_error_share(own_silence - age * sample_period));
    }
    const std::uint32_t rank = relay.find_rank(load.order_id());
    if (rank == 0 || relay.readiness == Readiness::switched) {
      continue;
    }
    if (now - relay.round_expiry > 1s &&
        (relay.is_open ? age < listed_opening_count / 4 && own_silence > exclusion_time_
                       : relay.readiness == Readiness::opening && silence < exclusion_time_)) {
      load.set_commanded_rank(std::max(load.commanded_rank(), rank));
    }
    if (relay.is_open) {
      load.set_pending_mw(load.pending_mw() + (awaits_date(now, relay) ? mw : 0));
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
    } else if (!relay.is_follower() ||
               (silence > exclusion_time_ + sample_period && !may_count_late_relay(now, relay))) {
      // A relay whose reports have stopped may since have become ready.
      const bool is_stuck =
          relay.readiness == Readiness::unable &&
          now - relay.command_time < (silence <= exclusion_time_
                                          ? ShedSchedule::incident_count * sample_period
                                          : missed_round_time / 2);
      silent.add_load(rank, is_stuck ? 0 : mw);
      if (relay.readiness == Readiness::ready && silence <= exclusion_time_) {
        load.set_disconnected_mw(load.disconnected_mw() + mw);
      }
      load.set_silent_error_mw(load.silent_error_mw() +
                               mw * relay.compute_error_share(own_silence));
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
}

}  // namespace zomara
