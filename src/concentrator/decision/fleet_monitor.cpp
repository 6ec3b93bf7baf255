#include "concentrator/decision/fleet_monitor.hpp"

#include <numeric>

#include "common/core/prefetch.hpp"
#include "common/protocol/arena_message.hpp"
#include "common/protocol/island_summaries.hpp"
#include "common/protocol/meter_reading.hpp"
#include "common/protocol/routing.hpp"

namespace zomara {
namespace {

/// A concentrator that follows the grid sends an update for each sample. Two may be lost.
constexpr Duration peer_timeout = 3 * sample_period + sample_period / 2;

/// A round is repeated at this interval, against loss, until it expires.
constexpr Duration repeat_period = sample_period / 2;

/// A relay that followed later, besides the network's delay, would open out of order.
constexpr Duration round_lifetime = 60ms;

/// The fields of an update other than its lists, and the header of one entry.
constexpr std::size_t update_overhead_size = 32;
constexpr std::size_t entry_overhead_size = 3;

/// A concentrator may have missed an onset or a round in a longer gap.
constexpr Duration max_frame_gap = 5 * sample_period;

/// The weight of a missed sample decays with this time constant. A gap of a few samples then weighs
/// as much as a restart 6 to 9 s ago, whose incident has nearly ended.
constexpr double gap_decay_time_s = 2;

/// The balance needs this much of a baseline.
constexpr Duration min_history_time = 100ms;

/// An incident of several losses lasts up to this long.
constexpr Duration max_deferral_time = 30s;

/// Summaries continue for this long after one relay has read a low frequency.
constexpr Duration low_reading_hold_time = 400ms;

bool is_valid_header(const wire::TableHeader& header, GridTime now) {
  const auto is_past = [now](std::int64_t ns) { return ns >= 0 && to_grid_time(ns) <= now + 1s; };
  return is_past(header.planned_ns()) && is_past(header.telemetry_ns()) &&
         std::isfinite(std::reduce(header.unit_output_mw().begin(), header.unit_output_mw().end(),
                                   header.load_mw()));
}

/// A trace lacks every sample before `history_start`. Returns the start of a trace with no gap
/// whose missed samples weigh as much as those and `missed_count` more at `now`.
GridTime add_missed_samples(GridTime history_start, GridTime now, SampleIndex missed_count) {
  const double weight = std::exp(to_seconds(history_start - now) / gap_decay_time_s) +
                        to_seconds(missed_count * sample_period) / gap_decay_time_s;
  return now + from_seconds(gap_decay_time_s * std::log(std::min(weight, 1.0)));
}

}  // namespace

FleetMonitor::FleetMonitor(const Grid& grid, const SystemOptions& options, std::uint32_t index,
                           std::uint32_t concentrator_count)
    : grid_(&grid),
      options_(options),
      index_(index),
      peers_(concentrator_count),
      merger_(grid, options),
      ledger_(grid, options),
      frames_(grid),
      islands_(grid, options) {
  peer_ids_ = list_node_ids(Role::concentrator, concentrator_count);
  peer_ids_.erase(peer_ids_.begin() + index);
  for (const Substation& substation : grid.substations) {
    second_concentrators_.push_back(
        substation.feeders.empty() ? 0
                                   : get_concentrators(substation, concentrator_count)[1].index);
  }
  for (const SubstationId id :
       list_served_substations(grid, {Role::concentrator, index}, concentrator_count)) {
    std::ranges::transform(grid[id].feeders, std::back_inserter(relay_ids_),
                           [](FeederId feeder) { return to_node(feeder); });
  }
}

/// A revision only appends rows. A unit that the leader does not know counts as offline.
void FleetMonitor::set_model(wire::GridModel model) {
  while (model.units_size() > std::ssize(grid_->units)) {
    model.mutable_units()->RemoveLast();
  }
  for (const Unit& unit : std::span(grid_->units).subspan(model.units_size())) {
    wire::ModelUnit& entry = *model.add_units();
    entry.set_droop_pu(static_cast<float>(unit.droop_pu));
    entry.set_servo_time_s(static_cast<float>(unit.servo_time_s));
    entry.set_turbine_time_s(static_cast<float>(unit.turbine_time_s));
  }
  model.mutable_bus_load_mw()->Resize(static_cast<int>(grid_->buses.size()), 0);
  islands_.set_model(std::move(model));
}

void FleetMonitor::handle_unit_levels(GridTime now, const wire::UnitLevels& levels) {
  if (levels.planned_ns() <= to_nanoseconds(now + 1s)) {
    islands_.set_unit_levels(levels);
  }
}

void FleetMonitor::handle_slice(GridTime now,
                                const std::shared_ptr<const wire::TableSlice>& slice) {
  const wire::TableHeader& header = slice->header();
  if (!is_valid_header(header, now)) {
    return;
  }
  ledger_.add_rows(slice);
  islands_.set_header(header);
}

void FleetMonitor::handle_report(GridTime now, const Report& report, bool has_sensor_alarm) {
  // A relay whose own sensor shows a fall must hear that the fleet does not.
  if (report.protection.is_sample_valid) {
    record_deviation(now, report.frequency_hz - options_.nominal_hz);
  }
  merger_.add_report(report, has_sensor_alarm,
                     frames_.get_voltage_pu(merger_.get_bus(report.feeder)));
}

void FleetMonitor::handle_meter_reading(GridTime now, UnitId unit,
                                        const wire::MeterReading& reading) {
  if (frames_.add_meter_reading(now, unit, reading)) {
    wire::ForwardedMeterReading& forwarded = *unsent_meter_readings_.Add();
    forwarded.set_unit(to_index(unit));
    *forwarded.mutable_reading() = reading;
  }
}

void FleetMonitor::prefetch_reading(const wire::SubstationReading& reading) const {
  ledger_.prefetch_substation(reading.substation());
  frames_.prefetch_reading(reading);
}

void FleetMonitor::add_reading(GridTime now, std::uint32_t sender,
                               const wire::SubstationReading& reading) {
  peers_[sender].reading_time = now;
  ledger_.add_reading(now, reading);
  frames_.add_reading(now, second_concentrators_[reading.substation()] == sender ? 1 : 0, reading);
  record_deviation(now, reading.deviation_hz());
}

void FleetMonitor::record_deviation(GridTime now, double deviation_hz) {
  if (deviation_hz < (options_.steady_minimum_hz - options_.nominal_hz) / 2) {
    low_reading_time_ = now;
  }
}

bool FleetMonitor::handle_update(GridTime now, std::uint32_t sender, const wire::FactUpdate& update,
                                 Outbox& outbox) {
  if (sender >= peers_.size() || sender == index_ || update.history_start_ns() < 0) {
    return false;
  }
  peers_[sender].update_time = now;
  peers_[sender].history_start = to_grid_time(update.history_start_ns());
  peer_idle_time_ = update.is_idle() ? now : peer_idle_time_;
  // The sender may have a later revision of the grid, so an unknown index is no error.
  visit_with_prefetch(update.substations(), std::bind_front(&FleetMonitor::prefetch_reading, this),
                      [&](const wire::SubstationReading& reading) {
                        if (is_valid_reading(reading, *grid_, now)) {
                          add_reading(now, sender, reading);
                        }
                      });
  for (const wire::ForwardedMeterReading& meter : update.meters()) {
    if (is_valid_reading(*grid_, now, {Role::meter, meter.unit()}, meter.reading())) {
      frames_.add_meter_reading(now, UnitId{meter.unit()}, meter.reading());
    }
  }
  if (update.has_summary() && islands_.adopt_rounds(now, update.summary(), ledger_)) {
    send_summary(now, outbox);
  }
  return true;
}

void FleetMonitor::send_update(GridTime now, const std::shared_ptr<wire::Message>& message,
                               Outbox& outbox) {
  peers_[index_].update_time = now;
  wire::FactUpdate& update = *message->mutable_fact_update();
  update.set_sent_ns(to_nanoseconds(now));
  update.set_history_start_ns(to_nanoseconds(std::min(history_start_, now)));
  update.set_is_idle(!summary_start_);
  send_to_each(peer_ids_, message, outbox);
}

void FleetMonitor::send_facts(GridTime now, Outbox& outbox) {
  std::shared_ptr<wire::Message> message;
  std::size_t size = 0;
  // Returns an update that has space for `entry`.
  const auto reserve_entry = [&](const auto& entry) {
    const std::size_t entry_size = entry.ByteSizeLong() + entry_overhead_size;
    if (message && size + entry_size > max_message_size) {
      send_update(now, std::exchange(message, nullptr), outbox);
    }
    if (!message) {
      message = make_arena_message<wire::Message>();
      size = update_overhead_size;
    }
    size += entry_size;
    return message->mutable_fact_update();
  };
  for (const wire::ForwardedMeterReading& meter : unsent_meter_readings_) {
    reserve_entry(meter)->add_meters()->MergeFrom(meter);
  }
  unsent_meter_readings_.Clear();
  visit_with_prefetch(merger_.take_changed_readings(),
                      std::bind_front(&FleetMonitor::prefetch_reading, this),
                      [&](const wire::SubstationReading& reading) {
                        if (is_valid_reading(reading, *grid_, now)) {
                          add_reading(now, index_, reading);
                          reserve_entry(reading)->add_substations()->MergeFrom(reading);
                        }
                      });
  if (message) {
    send_update(now, message, outbox);
  }
}

bool FleetMonitor::is_peer_heard(GridTime now, std::uint32_t index) const {
  return now - peers_[index].reading_time <= peer_timeout;
}

/// A substation has two concentrators, so every one is in view while at most one is not heard.
bool FleetMonitor::has_whole_view(GridTime now) const {
  const auto is_absent = [now](const Peer& peer) { return now - peer.update_time > peer_timeout; };
  return now - frame_time_ <= peer_timeout && std::ranges::count_if(peers_, is_absent) <= 1;
}

/// A concentrator that has followed the grid for less than a peer may have missed a loss, and
/// one with a gap may size it wrongly, so it only passes on that peer's rounds.
bool FleetMonitor::is_deferring(GridTime now, const Peer& peer) const {
  const auto knows_more = [&](const Peer& other) {
    return now - other.update_time <= peer_timeout &&
           other.history_start < peer.history_start - min_history_time;
  };
  return peer.history_start > now - min_history_time ||
         (now - peer.history_start < max_deferral_time && std::ranges::any_of(peers_, knows_more));
}

bool FleetMonitor::can_decide(GridTime now) const {
  return has_whole_view(now) && !is_deferring(now, peers_[index_]);
}

/// Two rounds that exclude different feeders can open more than either. So the concentrators that
/// can decide take turns, one sample each, and each plans with the rounds of the others.
DecisionTurn FleetMonitor::find_turn(GridTime now) const {
  SampleIndex count = 0;
  SampleIndex own_turn = 0;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    const Peer& peer = peers_[index];
    own_turn = index == index_ ? count : own_turn;
    count += index == index_ || (now - peer.update_time <= peer_timeout && !is_deferring(now, peer))
                 ? 1
                 : 0;
  }
  return {own_turn, count};
}

/// The peers hear of missed samples at once, and this concentrator defers from its next frame on.
/// It then knows whether they have missed them too.
void FleetMonitor::record_frame(GridTime now, SampleIndex missed_count) {
  if (now - std::exchange(frame_time_, now) > max_frame_gap) {
    // Frames that were only late keep the baseline.
    const bool has_baseline = missed_count == 0 && history_start_ < now;
    history_start_ = has_baseline ? std::max(history_start_, now - min_history_time) : now;
  }
  peers_[index_].history_start = history_start_;
  if (missed_count > 0) {
    history_start_ = add_missed_samples(history_start_, now, missed_count);
  }
}

void FleetMonitor::advance_decision(GridTime now, Outbox& outbox) {
  if (!islands_.is_ready() || !ledger_.has_all_rows()) {
    return;
  }
  bool has_new_frame = false;
  const bool is_urgent =
      std::ranges::any_of(islands_.get_monitors(), &IslandMonitor::is_awaiting_cut);
  while (std::optional<GridFrame> frame = frames_.take_frame(now, ledger_, is_urgent)) {
    record_frame(now, frame->missed_count);
    ledger_.set_frame_index(frame->buses.index);
    islands_.add_frame(std::move(*frame));
    has_new_frame = true;
  }
  if (!has_new_frame) {
    return;
  }
  // A concentrator whose substations are silent, or that serves none, has no reading to forward.
  if (now - peers_[index_].reading_time > sample_period + sample_period / 2 ||
      history_start_ != peers_[index_].history_start) {
    send_update(now, std::make_shared<wire::Message>(), outbox);
  }
  const bool may_decide =
      options_.scheme == Scheme::adaptive && !options_.naive_independent_shares && can_decide(now);
  const DecisionTurn turn = find_turn(now);
  bool has_new_round = false;
  for (const auto& island : islands_.get_monitors()) {
    std::optional<wire::IncidentSummary> summary = island->plan_round(now, ledger_, may_decide);
    // The first round for a loss waits for nothing.
    if (summary &&
        (island->has_new_loss() || islands_.get_newest_index() % turn.count == turn.index)) {
      summary->mutable_round()->set_issued_ns(to_nanoseconds(now));
      summary->mutable_round()->set_expiry_ns(
          to_nanoseconds(now + frames_.get_latency() + round_lifetime));
      has_new_round |= island->adopt_round(now, *summary, ledger_);
    }
    for (const wire::UnitCommand& command : island->plan_unit_commands(may_decide, turn)) {
      unit_commands_.send_command(now, command, outbox);
    }
  }
  if (has_new_round) {
    send_summary(now, outbox);
  }
}

void FleetMonitor::send_summary(GridTime now, Outbox& outbox) {
  summary_start_ = summary_start_.value_or(now);
  summary_time_ = now;
  auto message = std::make_shared<wire::Message>();
  wire::IncidentSummary& summary = *message->mutable_incident_summary() = islands_.make_summary();
  set_sent_time(to_nanoseconds(now), summary);
  send_to_each(relay_ids_, message, outbox);
  if (get_live_rank(summary, to_nanoseconds(now)) > 0) {
    const auto update = std::make_shared<wire::Message>();
    *update->mutable_fact_update()->mutable_summary() = summary;
    send_update(now, update, outbox);
  }
}

void FleetMonitor::handle_timer(GridTime now, Outbox& outbox) {
  send_facts(now, outbox);
  advance_decision(now, outbox);
  const Duration summary_age = now - summary_time_;
  if (summary_age > 2 * ShedSchedule::summary_period) {
    summary_start_.reset();
  }
  // A peer that has restarted may know of no incident, and its relays are not cut off for that.
  ledger_.set_summary_start(
      summary_start_ ? std::optional(std::max(*summary_start_, peer_idle_time_)) : std::nullopt);
  // A summary stops its relays from deciding alone, so it is sent only while the fleet can decide.
  const auto is_due = [&](const std::unique_ptr<IslandMonitor>& island) {
    const wire::ShedRound& round = island->get_round();
    if (now < to_grid_time(round.expiry_ns())) {
      return summary_age >= repeat_period;
    }
    return summary_age >= ShedSchedule::summary_period && island->get_estimator().has_samples() &&
           has_whole_view(now) &&
           (island->is_disturbed() ||
            now - to_grid_time(round.issued_ns()) < ShedSchedule::incident_count * sample_period ||
            now - low_reading_time_ < low_reading_hold_time);
  };
  if (std::ranges::any_of(islands_.get_monitors(), is_due)) {
    send_summary(now, outbox);
  }
}

}  // namespace zomara
