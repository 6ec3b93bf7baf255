#include "concentrator/facts/shed_ledger.hpp"

#include <numeric>
#include <utility>

#include "common/core/link_capacity.hpp"
#include "common/core/prefetch.hpp"
#include "common/protocol/table_orders.hpp"
#include "concentrator/facts/breaker_mask.hpp"

namespace zomara {
namespace {

/// A relay is heard at every sample, or at every second one while a concentrator is down, or in
/// each frame of a slow link. The result allows for one lost report even then.
Duration get_report_timeout(const Grid& grid, const SystemOptions& options) {
  const Duration interval =
      std::max<Duration>(2 * sample_period, estimate_frame_interval(grid, options));
  return 2 * interval + sample_period / 2 + get_sample_jitter(options);
}

/// Tables arm a relay for this long after a report, so to skip it earlier would break the order.
constexpr Duration late_relay_timeout = 1s;

/// A feeder that has missed a round counts again only once its relay has shown for this long that
/// it receives summaries. Higher ranks have replaced it by then.
constexpr Duration missed_round_time = ShedSchedule::incident_count * sample_period;

/// Loads swing by 30% within minutes. The leader corrects an unheard one once generation shows a
/// change of this share.
constexpr double unheard_drift_per_s = 0.02;
constexpr double max_unheard_error_share = 0.08;
constexpr double max_unheard_change_share = 0.3;

/// An incident of several losses has ended long before this.
constexpr int reclosed_retention_count = count_samples(60s);

}  // namespace

ShedLedger::ShedLedger(const Grid& grid, const SystemOptions& options)
    : layout_(grid),
      opening_time_(from_seconds(options.max_breaker_time_s)),
      report_timeout_(get_report_timeout(grid, options)),
      connection_time_(from_seconds(options.network_delay_s) + 2 * ShedSchedule::summary_period),
      feeders_(grid.feeders.size()),
      loads_mw_(grid.feeders.size()),
      substations_(grid.substations.size()) {
  for (std::size_t index = 0; index < feeders_.size(); ++index) {
    feeders_[index].substation = grid.feeders[index].substation;
    feeders_[index].bus = grid.feeders[index].bus;
    feeders_[index].peak_mw = grid.feeders[index].is_retired ? 0 : grid.feeders[index].peak_mw;
    set_load(feeders_[index], feeders_[index].peak_mw);
  }
}

void ShedLedger::add_rows(const std::shared_ptr<const wire::TableSlice>& slice) {
  listing_.key.reset();
  const wire::TableHeader& header = slice->header();
  tabled_feeder_count_ = std::min<std::size_t>(header.feeder_count(), feeders_.size());
  // The first round of an incident must not wait for every row to be read.
  const std::uint64_t order_id =
      header.orders().empty()
          ? 0
          : get_active_order(header, to_grid_time(header.planned_ns())).order_id();
  for (const wire::TableRow& row : slice->rows()) {
    if (row.feeder() >= feeders_.size() || row.positions_size() != header.orders_size() ||
        !std::isfinite(row.load_mw())) {
      continue;
    }
    FeederRecord& record = feeders_[row.feeder()];
    row_count_ += record.slice ? 0 : 1;
    if (!record.slice || header.planned_ns() > record.slice->header().planned_ns()) {
      record.slice = slice;
      record.row = &row;
      record.order_rank = read_rank(record, order_id);
      record.disarmed_time =
          row.state() == wire::FEEDER_DISARMED ? to_grid_time(header.planned_ns()) : distant_past;
      const bool is_outdated =
          to_grid_time(header.planned_ns()) < record.correction_time + late_relay_timeout / 2;
      if (!record.opening_index && row.load_mw() != 0 && !is_outdated) {
        record_first_load(record, row.load_mw());
        set_load(record, row.load_mw());
      } else if (!record.opening_index && !record.has_load && first_load_mw_ > 0 &&
                 loaded_peak_mw_ > 0) {
        correct_load(record, static_cast<float>(first_load_mw_ / loaded_peak_mw_) * record.peak_mw);
      }
      record.measured_mw = row.state() == wire::FEEDER_ARMED ? record.load_mw : record.measured_mw;
    }
  }
}

/// The breaker has opened after `previous_index`, and not after `index`.
void ShedLedger::record_opening(FeederRecord& record, SampleIndex previous_index,
                                SampleIndex index) {
  // An opening in a long gap belongs to the first shed of that gap that passed its rank, or else to
  // the newest.
  const SampleIndex shed_index = record.command_time >= to_sample_time(previous_index)
                                     ? to_sample_index(record.command_time + opening_time_)
                                     : record.passed_index.value_or(last_opening_index_);
  record.opening_index =
      index - previous_index > ShedSchedule::max_fault_count && shed_index > previous_index
          ? std::min(index, shed_index)
          : index;
  record.is_manual = record.switch_time >= to_sample_time(previous_index) - report_timeout_;
  record.has_opened_alone =
      record.was_late || record.round_expiry + opening_time_ < to_sample_time(previous_index);
  if (to_sample_time(previous_index) <= distant_past) {
    record.opening_index = previous_index;
  } else if (!record.is_manual) {
    last_opening_index_ = std::max(last_opening_index_, *record.opening_index);
  }
}

void ShedLedger::record_closing(FeederId feeder) {
  FeederRecord& record = feeders_[to_index(feeder)];
  if (const SampleIndex index = std::exchange(record.opening_index, std::nullopt).value_or(0);
      !record.is_manual) {
    reclosed_openings_.push_back({feeder, index, record.load_mw});
  }
  std::erase_if(reclosed_openings_, [this](const ReclosedOpening& opening) {
    return last_opening_index_ - opening.index > reclosed_retention_count;
  });
  record.round_expiry = record.command_time = distant_past;
}

void ShedLedger::set_load(FeederRecord& record, float load_mw) {
  record.load_mw = loads_mw_[&record - feeders_.data()] = load_mw;
}

/// A better value of a closed feeder's load is no change of the grid.
void ShedLedger::correct_load(FeederRecord& record, float load_mw) {
  substations_[to_index(record.substation)].correction_mw += record.load_mw - load_mw;
  set_load(record, load_mw);
}

/// Does nothing for a feeder that has a load. Until then a feeder has the others' share of its
/// peak.
void ShedLedger::record_first_load(FeederRecord& record, float load_mw) {
  if (!std::exchange(record.has_load, true)) {
    correct_load(record, load_mw);
    first_load_mw_ += load_mw;
    loaded_peak_mw_ += record.peak_mw;
  }
}

/// A relay that is heard again corrects the estimate of its load, before any table does.
void ShedLedger::record_loads(GridTime now, const wire::SubstationReading& reading) {
  const std::span<const FeederId> feeders = layout_.get_feeders(reading.substation());
  // Load follows voltage with an exponent of up to 2, so this keeps the error of its correction
  // under the change that counts.
  const bool is_normal = std::abs(reading.voltage_pu() - 1) < max_unheard_error_share / 2;
  int value_index = 0;
  for (const std::size_t breaker : BreakerRange(reading.reporters(), feeders.size())) {
    if (value_index == reading.loads_mw_size()) {
      break;
    }
    const float load_mw = reading.loads_mw(value_index++) / reading.voltage_pu();
    FeederRecord& record = feeders_[to_index(feeders[breaker])];
    if (record.opening_index || has_breaker(reading.open_breakers(), breaker)) {
      continue;
    }
    if (!record.has_load && is_normal && std::isfinite(load_mw) && load_mw != 0) {
      record_first_load(record, load_mw);
    }
    const bool was_unheard =
        record.loaded_time > distant_past && now - record.loaded_time > late_relay_timeout;
    if (was_unheard && !is_normal) {
      continue;
    }
    record.loaded_time = now;
    if (was_unheard && std::isfinite(load_mw) &&
        std::abs(load_mw - record.load_mw) > max_unheard_error_share * std::abs(record.load_mw)) {
      correct_load(record, load_mw);
      record.measured_mw = load_mw;
      record.correction_time = now;
    }
  }
}

void ShedLedger::prefetch_substation(std::size_t substation) const {
  if (substation < substations_.size()) {
    prefetch_object(substations_[substation]);
    for (const FeederId feeder : layout_.get_feeders(substation)) {
      prefetch_line(&feeders_[to_index(feeder)]);
    }
  }
}

void ShedLedger::add_reading(GridTime now, const wire::SubstationReading& reading) {
  SubstationRecord& substation = substations_[reading.substation()];
  const GridTime time = to_sample_time(reading.sample_index());
  if (time < substation.read_time - report_timeout_ || now - time > late_relay_timeout) {
    return;
  }
  listing_.key.reset();
  const GridTime previous_time = substation.read_time;
  substation.read_time = std::max(previous_time, time);
  substation.arrival_time = now;
  record_loads(now, reading);
  // Until summaries have had time to arrive, a relay that has none may still follow a round.
  const std::uint64_t followers = summary_start_ && time > *summary_start_ + connection_time_
                                      ? reading.connected_breakers()
                                      : reading.operable_breakers();
  const std::span<const FeederId> feeders = layout_.get_feeders(reading.substation());
  for (std::size_t breaker = 0; breaker < feeders.size(); ++breaker) {
    FeederRecord& record = feeders_[to_index(feeders[breaker])];
    const auto update_time = [breaker](GridTime& field, std::uint64_t mask, GridTime value) {
      field = has_breaker(mask, breaker) ? std::max(field, value) : field;
    };
    update_time(record.report_time, reading.reporters(), now);
    update_time(record.operable_time, followers, now);
    // Only these cases read beyond the first cache line of `record`.
    if (has_breaker(reading.commanded_breakers() | reading.switched_breakers(), breaker)) {
      if (time - record.command_time > 2 * opening_time_) {
        update_time(record.command_arrival, reading.commanded_breakers(), now);
      }
      update_time(record.command_time, reading.commanded_breakers(), time);
      update_time(record.switch_time, reading.switched_breakers(), time);
    }
    if (has_breaker(reading.stopped_breakers(), breaker)) {
      record.stopped_time = std::max(record.stopped_time, time);
    }
    if (const bool is_open = has_breaker(reading.open_breakers(), breaker);
        time > previous_time && is_open != record.opening_index.has_value()) {
      is_open ? record_opening(record, to_sample_index(previous_time), reading.sample_index())
              : record_closing(feeders[breaker]);
    }
    record.passed_index.reset();
    record.is_manual |= record.opening_index && has_breaker(reading.switched_breakers(), breaker);
  }
}

void ShedLedger::add_round(GridTime now, const wire::IncidentSummary& summary,
                           const std::vector<bool>& has_feeder) {
  listing_.key.reset();
  const wire::ShedRound& round = summary.round();
  std::vector<std::uint32_t> excluded(summary.excluded_feeders_size());
  std::partial_sum(summary.excluded_feeders().begin(), summary.excluded_feeders().end(),
                   excluded.begin());
  for (std::uint32_t index = 0; index < feeders_.size(); ++index) {
    FeederRecord& record = feeders_[index];
    const std::uint32_t rank = find_rank(record, round.order_id());
    if (rank == 0 || rank > round.rank() || record.opening_index ||
        (!has_feeder.empty() && !has_feeder[index])) {
      continue;
    }
    record.passed_index = record.passed_index.value_or(to_sample_index(now));
    if (std::ranges::binary_search(excluded, index)) {
      continue;
    }
    const SubstationRecord& substation = substations_[to_index(record.substation)];
    if (may_retry(now, record, to_grid_time(round.onset_ns()))) {
      record.command_time = distant_past;
    }
    if (const FeederState state = classify_closed_feeder(now, record, substation);
        state != FeederState::stuck) {
      const GridTime expiry = to_grid_time(round.expiry_ns());
      const bool is_in_round = state == FeederState::opening || state == FeederState::pending;
      record.was_late = state != FeederState::available && state != FeederState::opening;
      record.first_expiry = is_in_round ? record.first_expiry : expiry;
      record.round_expiry = std::max(record.round_expiry, expiry);
    }
  }
}

ShedLedger::OrderRank ShedLedger::read_rank(const FeederRecord& record,
                                            std::uint64_t order_id) const {
  const std::optional<int> index =
      record.slice ? find_order_index(record.slice->header(), order_id) : std::nullopt;
  if (!index) {
    return {order_id};
  }
  const wire::RankPosition& position = record.row->positions(*index);
  // With no armed load to displace, rounds count shadowed relays, and so get their true size.
  const bool has_armed_load = record.slice->header().orders(*index).sheddable_mw() > 0;
  const bool is_armed = !position.is_blocked() && !(position.is_shadowed() && has_armed_load) &&
                        position.rank() <= feeders_.size();
  return {order_id, is_armed ? position.rank() : 0};
}

/// Returns 0 if the order does not arm the feeder. A log record can overtake the reading of an
/// opening, so a table may disarm a feeder that is opening for a round.
std::uint32_t ShedLedger::find_rank(const FeederRecord& record, std::uint64_t order_id) const {
  if (record.order_rank.order_id != order_id) {
    record.order_rank = read_rank(record, order_id);
  }
  return !record.opening_index &&
                 std::max(record.command_time, record.round_expiry) + late_relay_timeout <
                     record.disarmed_time
             ? 0
             : record.order_rank.rank;
}

/// A relay sizes no loss that began less than `max_fault_count` after it resumed. One that is heard
/// again has been replaced, so it must not use the time for a missed round either.
bool ShedLedger::is_relay_stopped(GridTime now, const FeederRecord& record) {
  const int count = record.report_time < record.stopped_time ? ShedSchedule::max_fault_count
                                                             : ShedSchedule::standalone_count;
  return now - record.stopped_time < count * sample_period;
}

FeederState ShedLedger::classify_closed_feeder(GridTime now, const FeederRecord& record,
                                               const SubstationRecord& substation) const {
  const bool is_read = now - substation.arrival_time <= report_timeout_;
  // A relay reports a command until it is overdue, so one that has stopped has failed.
  const bool is_commanded = now - record.command_time < missed_round_time;
  // A relay with a backlog reports a command with a sample that precedes it.
  const GridTime deadline =
      is_commanded ? std::max(record.command_arrival + opening_time_,
                              std::min(record.command_time + opening_time_,
                                       std::max(record.command_time + report_timeout_ / 2,
                                                record.round_expiry + opening_time_)))
                   : record.round_expiry + opening_time_;
  if (substation.read_time < deadline && (is_read || now < deadline + report_timeout_)) {
    const bool is_heard = now - std::max(record.operable_time, record.command_time) <
                          report_timeout_ + (now - substation.read_time);
    return is_commanded || (is_read && is_heard && !record.was_late) ? FeederState::opening
                                                                     : FeederState::pending;
  }
  if (is_commanded) {
    return substation.read_time >= deadline ? FeederState::stuck : FeederState::silent;
  }
  const bool has_missed_round = now - deadline < missed_round_time;
  if (now - record.operable_time <= report_timeout_ &&
      (!has_missed_round || record.operable_time > deadline)) {
    return FeederState::available;
  }
  // A relay that still reports, and is no follower, is not late.
  return now - record.operable_time < late_relay_timeout && !has_missed_round &&
                 record.report_time <= record.operable_time && !is_relay_stopped(now, record)
             ? FeederState::late
             : FeederState::silent;
}

/// Whether a breaker has ignored a command before `onset`, and a relay would command it again.
bool ShedLedger::may_retry(GridTime now, const FeederRecord& record, GridTime onset) const {
  return record.command_time < onset && now - record.operable_time <= report_timeout_ &&
         classify_closed_feeder(now, record, substations_[to_index(record.substation)]) ==
             FeederState::stuck;
}

/// Nearly every breaker obeys, so one whose substation falls silent after a command counts as open.
std::optional<SampleIndex> ShedLedger::find_opening_index(GridTime now, FeederId feeder) const {
  const FeederRecord& record = feeders_[to_index(feeder)];
  const SubstationRecord& substation = substations_[to_index(record.substation)];
  const GridTime deadline = record.command_arrival + opening_time_;
  const bool is_presumed = record.command_time > distant_past && substation.read_time < deadline &&
                           now > deadline && now - substation.arrival_time > report_timeout_;
  return record.opening_index || !is_presumed ? record.opening_index : to_sample_index(deadline);
}

LedgerEntry ShedLedger::describe_feeder(GridTime now, FeederId feeder, std::uint32_t rank,
                                        SampleIndex first_index) const {
  const FeederRecord& record = feeders_[to_index(feeder)];
  const SubstationRecord& substation = substations_[to_index(record.substation)];
  LedgerEntry entry{.feeder = feeder,
                    .bus = record.bus,
                    .rank = rank,
                    .load_mw = record.load_mw,
                    .is_reporting = now - record.report_time <= report_timeout_};
  entry.opening_index = find_opening_index(now, feeder);
  const GridTime loaded_time = entry.opening_index ? to_sample_time(*entry.opening_index) : now;
  if (const double unheard_s = to_seconds(loaded_time - record.loaded_time - late_relay_timeout);
      unheard_s > 0) {
    const double share = std::min(unheard_drift_per_s * unheard_s, max_unheard_change_share);
    entry.change_mw = static_cast<float>(share * std::abs(record.load_mw));
    if (now - loaded_time <= ShedSchedule::max_fault_count * sample_period) {
      entry.error_mw = std::max(
          {0.0F, static_cast<float>(std::min(share, max_unheard_error_share) * record.load_mw),
           record.measured_mw - record.load_mw});
    }
  }
  const bool is_outside_rounds = now - record.round_expiry > late_relay_timeout;
  const GridTime action_time =
      std::max(record.command_time, record.opening_index ? loaded_time : distant_past);
  entry.is_recent_opening = is_outside_rounds && now - action_time < report_timeout_;
  if (entry.opening_index) {
    entry.state = FeederState::open;
    entry.is_moving =
        record.opening_index && substation.read_time - loaded_time < report_timeout_ / 2;
    entry.has_acted_alone = record.opening_index && record.has_opened_alone;
    return entry;
  }
  // A breaker that was replaced in an earlier incident keeps its rank in this one.
  entry.state = may_retry(now, record, to_sample_time(first_index))
                    ? FeederState::available
                    : classify_closed_feeder(now, record, substation);
  entry.is_stopped = is_relay_stopped(now, record);
  entry.is_unread = now - substation.arrival_time > report_timeout_;
  // One lost datagram must not add a round to one that is under way.
  entry.is_missing =
      now - record.command_time >= missed_round_time &&
      substation.read_time <
          frame_time_ - (entry.state == FeederState::opening ? sample_period : Duration());
  entry.is_moving = entry.state == FeederState::opening || entry.state == FeederState::pending;
  entry.has_acted_alone = entry.is_recent_opening;
  entry.was_in_round =
      std::max(record.round_expiry, record.command_time) + opening_time_ > substation.read_time;
  entry.is_overdue =
      entry.is_moving &&
      (now - record.command_time < missed_round_time
           ? substation.read_time >= record.command_arrival + opening_time_
           : now > record.first_expiry && now - record.operable_time > report_timeout_);
  return entry;
}

[[gnu::flatten]] void ShedLedger::update_listing(GridTime now, std::uint64_t order_id) const {
  if (const std::pair key(now, order_id); std::exchange(listing_.key, key) == key) {
    return;
  }
  struct RankedFeeder {
    FeederId feeder{};
    std::uint32_t rank = 0;
    std::uint32_t entry_index = 0;
  };
  // A counting sort. `ends` first counts the entries of each rank, one position later.
  std::vector<RankedFeeder> ranked_feeders;
  ranked_feeders.reserve(feeders_.size());
  std::vector<std::uint32_t> ends(feeders_.size() + 2);
  for (std::size_t index = 0; index < feeders_.size(); ++index) {
    const FeederRecord& record = feeders_[index];
    const bool is_switched =
        record.opening_index ? record.is_manual : now - record.switch_time <= report_timeout_;
    const std::uint32_t rank = find_rank(record, order_id);
    if (!is_switched && (rank != 0 || find_opening_index(now, to_id<FeederId>(index)))) {
      ranked_feeders.push_back({to_id<FeederId>(index), rank});
      ++ends[rank + 1];
    }
  }
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  for (RankedFeeder& item : ranked_feeders) {
    item.entry_index = ends[item.rank]++;
  }
  std::vector<LedgerEntry>& entries = listing_.entries;
  entries.resize(ranked_feeders.size());
  visit_with_prefetch(
      ranked_feeders,
      [&](const RankedFeeder& item) {
        prefetch_bytes(std::as_bytes(std::span(&entries[item.entry_index], 1)));
      },
      [&](const RankedFeeder& item) {
        // An assignment would read back the narrow stores of each field, which stalls the
        // processor.
        new (&entries[item.entry_index]) LedgerEntry(
            describe_feeder(now, item.feeder, item.rank, to_sample_index(distant_past)));
      });
}

std::vector<LedgerEntry> ShedLedger::list_entries(GridTime now, std::uint64_t order_id,
                                                  SampleIndex first_index) const {
  update_listing(now, order_id);
  std::vector<LedgerEntry> entries;
  entries.reserve(reclosed_openings_.size() + listing_.entries.size());
  for (const ReclosedOpening& opening : reclosed_openings_) {
    if (opening.index >= first_index) {
      entries.push_back(
          {.feeder = opening.feeder, .state = FeederState::open, .load_mw = opening.load_mw});
    }
  }
  for (const LedgerEntry& entry : listing_.entries) {
    if (entry.state == FeederState::stuck) {
      entries.push_back(describe_feeder(now, entry.feeder, entry.rank, first_index));
    } else if (!entry.opening_index || *entry.opening_index >= first_index) {
      entries.push_back(entry);
    }
  }
  return entries;
}

}  // namespace zomara
