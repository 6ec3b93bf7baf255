#include "relay/decision/backup_trip.hpp"

#include <algorithm>
#include <bit>

#include "common/core/prefetch.hpp"

namespace zomara {
namespace {

constexpr std::uint64_t get_bit(std::size_t index) { return std::uint64_t{1} << index; }

/// Only its own relay knows when a feeder leaves shadow mode, so any shadowed order counts.
bool permits_backup(const wire::TableRow& row) {
  return row.state() != wire::FEEDER_DISARMED && !row.is_unsheddable() &&
         std::ranges::none_of(row.positions(), &wire::RankPosition::is_shadowed);
}

}  // namespace

BackupTrip::BackupTrip(const ProtectionSettings& settings) : settings_(settings) {
  if (settings.options.has_backup_trip()) {
    for (const FeederId feeder : settings.substation_feeders) {
      neighbours_.push_back({.feeder = feeder});
    }
  }
}

void BackupTrip::add_row(std::uint32_t breaker_index, std::int64_t planned_ns,
                         const wire::TableRow& row) {
  if (breaker_index >= neighbours_.size() || breaker_index == settings_.breaker_index) {
    return;
  }
  Neighbour& neighbour = neighbours_[breaker_index];
  neighbour.next = std::make_shared<RelayTable>(RelayTable{.row = row});
  neighbour.next_planned_ns = planned_ns;
  apply_row(breaker_index);
}

bool BackupTrip::has_row(std::uint32_t breaker_index, std::int64_t planned_ns) const {
  return breaker_index < neighbours_.size() &&
         neighbours_[breaker_index].next_planned_ns >= planned_ns;
}

void BackupTrip::set_table(const RelayTable& table) {
  const auto previous_header = std::exchange(header_, table.header);
  expiry_ = table.expiry;
  for (std::uint32_t index = 0; index < neighbours_.size(); ++index) {
    // Another slice may still be on its way, so a row outlasts one newer table.
    if (neighbours_[index].newest && neighbours_[index].newest->header != previous_header) {
      armed_breakers_ &= ~get_bit(index);
    }
    apply_row(index);
  }
}

void BackupTrip::apply_row(std::uint32_t breaker_index) {
  Neighbour& neighbour = neighbours_[breaker_index];
  if (!neighbour.next || !header_ || neighbour.next_planned_ns != header_->planned_ns()) {
    return;
  }
  neighbour.next->header = header_;
  neighbour.next->expiry = expiry_;
  neighbour.newest = std::move(neighbour.next);
  earliest_expiry_ = std::min(earliest_expiry_, expiry_);
  is_latch_current_ = false;
  if (!permits_backup(neighbour.newest->row)) {
    armed_breakers_ &= ~get_bit(breaker_index);
  } else if ((armed_breakers_ & get_bit(breaker_index)) == 0) {
    armed_breakers_ |= get_bit(breaker_index);
    neighbour.arming_time = sample_time_;
  }
}

void BackupTrip::disarm_expired_rows(MonotonicTime now) {
  earliest_expiry_ = MonotonicTime::max();
  for (std::uint32_t index = 0; index < neighbours_.size(); ++index) {
    if (const auto& table = neighbours_[index].newest; table && table->is_fresh(now)) {
      earliest_expiry_ = std::min(earliest_expiry_, table->expiry);
    } else {
      armed_breakers_ &= ~get_bit(index);
    }
  }
}

void BackupTrip::handle_sample(Now now, const Sample& sample, const RelayTable& latched,
                               bool has_sensor_alarm) {
  if (neighbours_.empty()) {
    return;
  }
  prefetch_range(breakers_);
  has_sensor_alarm_ = has_sensor_alarm;
  sample_time_ = sample.time;
  breakers_.assign(sample.breakers.begin(), sample.breakers.end());
  closed_breakers_ = 0;
  for (std::size_t index = 0; index < breakers_.size(); ++index) {
    closed_breakers_ |= breakers_[index].is_open ? 0 : get_bit(index);
  }
  closed_breakers_ &= ~(sample.unknown_breakers | sample.interrupted_breakers);
  if (now.monotonic >= earliest_expiry_) {
    disarm_expired_rows(now.monotonic);
  }
  if (!std::exchange(is_latch_current_, true) || latched.header != latched_header_) {
    latched_header_ = latched.header;
    for (Neighbour& neighbour : neighbours_) {
      if (neighbour.newest && neighbour.newest->header == latched_header_) {
        neighbour.latched = neighbour.newest;
      } else if (neighbour.latched && neighbour.latched->header != latched_header_) {
        neighbour.latched.reset();
      }
    }
  }
  for (CommandedBreaker& breaker : commanded_) {
    breaker.control.handle_sample(sample);
  }
  std::erase_if(commanded_,
                [](const auto& breaker) { return breaker.control.may_trip_adaptively(); });
  update_command_masks();
}

void BackupTrip::update_command_masks() {
  commanded_breakers_ = held_breakers_ = 0;
  for (const CommandedBreaker& breaker : commanded_) {
    held_breakers_ |= get_bit(breaker.index);
    commanded_breakers_ |= breaker.control.is_opening() ? get_bit(breaker.index) : 0;
  }
}

std::uint64_t BackupTrip::get_operable_breakers() const {
  return has_sensor_alarm_ || is_shadowed_ ? 0
                                           : armed_breakers_ & closed_breakers_ & ~held_breakers_;
}

TripDecision BackupTrip::command_trip(GridTime now, std::uint32_t breaker_index,
                                      TableVersion version) {
  TripControl control({.feeder = neighbours_[breaker_index].feeder,
                       .breaker_index = breaker_index,
                       .options = settings_.options});
  control.handle_sample({.time = sample_time_, .breakers = breakers_});
  TripDecision trip = control.command_trip(now, TripMode::adaptive, version);
  commanded_.push_back({breaker_index, control});
  return trip;
}

void BackupTrip::trip_through_rank(Now now, const RankCut& cut,
                                   std::vector<BackupDecision>& decisions) {
  for (std::uint64_t mask = get_operable_breakers(); mask != 0; mask &= mask - 1) {
    const std::uint32_t index = std::countr_zero(mask);
    const Neighbour& neighbour = neighbours_[index];
    const auto latched = neighbour.latched
                             ? neighbour.latched->find_position(now.monotonic, cut.order_id)
                             : std::nullopt;
    auto position = neighbour.newest->find_position(now.monotonic, cut.order_id);
    position = position ? position : latched;
    // No cut allows for a feeder that was disarmed when it was issued.
    if (position && position->rank <= cut.rank &&
        cut.issue_time > neighbour.arming_time + 2 * sample_period &&
        cut.selects(neighbour.feeder, *position, latched.value_or(*position))) {
      decisions.push_back(
          {index, cut.is_checked ? BackupEvidence::checked_round : BackupEvidence::unchecked_round,
           *position, command_trip(now.grid, index, position->version)});
    }
  }
  for (CommandedBreaker& breaker : commanded_) {
    breaker.control.defer_retry(cut.onset);
  }
  update_command_masks();
}

void BackupTrip::trip_within_amount(Now now, GridTime onset, double amount_mw,
                                    std::vector<BackupDecision>& decisions) const {
  for (std::uint64_t mask = get_operable_breakers(); mask != 0; mask &= mask - 1) {
    const std::uint32_t index = std::countr_zero(mask);
    const Neighbour& neighbour = neighbours_[index];
    const auto position = neighbour.latched && permits_backup(neighbour.latched->row)
                              ? neighbour.latched->find_active_position(now.monotonic, onset)
                              : std::nullopt;
    if (position && position->get_threshold_mw() <= amount_mw) {
      const BreakerCommand command{.feeder = neighbour.feeder,
                                   .table_version = position->version,
                                   .operation_count = breakers_[index].operation_count,
                                   .expiry = now.grid + TripControl::command_lifetime};
      decisions.push_back({index, BackupEvidence::own_estimate, *position, {.command = command}});
    }
  }
}

}  // namespace zomara
