#include "concentrator/incident/incident_monitor.hpp"

#include <algorithm>
#include <numeric>

#include "common/protocol/table_orders.hpp"
#include "concentrator/incident/membership.hpp"

namespace zomara {
namespace {

/// A concentrator sends an update for each sample. After two are missing, its partners count its
/// relays.
constexpr Duration peer_timeout = 2 * sample_period + 8ms;

constexpr Duration load_period = sample_period / 2;

/// A round is repeated at this interval, against loss, until it expires.
constexpr Duration repeat_period = sample_period / 2;

/// A relay that followed later, besides the network's delay, would open out of order.
constexpr Duration round_lifetime = 60ms;

/// With less of the fleet in view the sums mean nothing, and relays do better alone.
constexpr double min_coverage = 0.9;

/// Above this a phasor's angle is still measured.
constexpr double min_angle_voltage_pu = 0.1;

/// A reading that deviates by more than this share of the nominal frequency is a phase jump if the
/// voltage is under `max_jump_voltage_pu`, and otherwise a sensor's error.
constexpr double min_jump_deviation_share = 0.05;
constexpr double max_jump_voltage_pu = 0.95;

/// A vote with this much evidence may become a cut-off relay's decision, unless a summary prevents
/// it.
constexpr double alarming_evidence = 3;

/// An order that becomes active does not apply to a loss that is being shed.
constexpr Duration order_hold_time = 2s;

/// Within this many samples, every peer still lists the movements that it has read.
constexpr int max_unaccounted_count = listed_opening_count / 2;

constexpr int max_gaps_per_message = 40;

}  // namespace

IncidentMonitor::IncidentMonitor(const Grid& grid, const SystemOptions& options,
                                 std::uint32_t index, std::uint32_t concentrator_count)
    : grid_(&grid),
      options_(options),
      index_(index),
      peers_(concentrator_count),
      roster_(grid, options, index, concentrator_count),
      corrections_(grid.feeders.size()),
      frames_(grid.buses.size()),
      tracker_(grid, options),
      policy_(options) {
  for (std::uint32_t peer = 0; peer < concentrator_count; ++peer) {
    if (peer != index) {
      peer_ids_.push_back({Role::concentrator, peer});
    }
  }
}

/// A revision only appends rows. A unit that the leader does not know counts as offline.
void IncidentMonitor::set_model(wire::GridModel model) {
  while (model.units_size() > std::ssize(grid_->units)) {
    model.mutable_units()->RemoveLast();
  }
  while (model.units_size() < std::ssize(grid_->units)) {
    const Unit& unit = grid_->units[model.units_size()];
    wire::ModelUnit& entry = *model.add_units();
    entry.set_droop_pu(static_cast<float>(unit.droop_pu));
    entry.set_servo_time_s(static_cast<float>(unit.servo_time_s));
    entry.set_turbine_time_s(static_cast<float>(unit.turbine_time_s));
  }
  model.mutable_bus_load_mw()->Resize(static_cast<int>(grid_->buses.size()), 0);
  tracker_.set_model(model);
}

void IncidentMonitor::handle_slice(GridTime now,
                                   const std::shared_ptr<const wire::TableSlice>& slice) {
  const wire::TableHeader& header = slice->header();
  if (to_grid_time(header.planned_ns()) > now + 1s || header.telemetry_ns() < 0 ||
      to_grid_time(header.telemetry_ns()) > now + 1s ||
      !std::isfinite(std::reduce(header.unit_output_mw().begin(), header.unit_output_mw().end(),
                                 header.load_mw()))) {
    return;
  }
  roster_.add_rows(slice);
  if (slice->header().orders_size() > 0 &&
      slice->header().planned_ns() > tracker_.get_header().planned_ns()) {
    tracker_.set_header(slice->header());
  }
}

void IncidentMonitor::handle_report(GridTime now, const Report& report, bool has_sensor_alarm) {
  roster_.add_report(now, report);
  const bool is_valid = report.protection.is_sample_valid;
  // A relay blocks the samples of a fault, and the phase jump of several large trips. The flows
  // need their angles.
  const double deviation_share = std::abs(report.frequency_hz / options_.nominal_hz - 1);
  const bool is_in_fault =
      report.voltage_pu > min_angle_voltage_pu && deviation_share < 0.25 &&
      report.voltage_pu < (deviation_share > min_jump_deviation_share ? max_jump_voltage_pu
                                                                      : options_.undervoltage_pu);
  const BusId bus = (*grid_)[report.feeder].bus;
  frames_.add_reading(now, to_sample_index(report.sample_time), bus,
                      (is_valid || is_in_fault) && !has_sensor_alarm
                          ? report.frequency_hz - options_.nominal_hz
                          : std::nanf(""),
                      corrections_[to_index(report.feeder)].correct_reading(
                          report.voltage_pu, frames_.get_voltage_pu(bus)));
  if (is_valid && report.frequency_hz < (options_.nominal_hz + options_.steady_minimum_hz) / 2) {
    low_reading_time_ = now;
  }
}

bool IncidentMonitor::handle_vote(GridTime now, FeederId sender, const wire::LossVote& vote) {
  const bool is_valid = to_index(sender) < grid_->feeders.size() &&
                        std::isfinite(vote.evidence()) && vote.onset_index() >= 0 &&
                        vote.onset_index() <= vote.sample_index() &&
                        vote.sample_index() <= to_sample_index(now) + 1;
  if (is_valid) {
    tracker_.add_vote((*grid_)[sender].bus, vote);
    if (vote.evidence() > alarming_evidence && vote.sample_index() - 4 > vote.onset_index()) {
      low_reading_time_ = now;
    }
  }
  return is_valid;
}

bool IncidentMonitor::handle_update(GridTime now, std::uint32_t sender,
                                    const wire::ShardUpdate& update, Outbox& outbox) {
  const GridTime sent_time = to_grid_time(update.sent_ns());
  if (sender >= peers_.size() || sender == index_ || sent_time < distant_past ||
      sent_time > now + 1s || !is_valid_load(update.load(), now)) {
    return false;
  }
  Peer& peer = peers_[sender];
  if (update.has_movements() && !add_peer_movements(now, peer, update.movements())) {
    return false;
  }
  peer.update_time = std::max(peer.update_time, sent_time);
  peer_disturbed_time_ = update.is_disturbed() ? now : peer_disturbed_time_;
  if (update.has_load() && sent_time >= peer.load_time) {
    peer.load_time = sent_time;
    peer.load = update.load();
  }
  for (const wire::SubstationGap& gap : update.gaps()) {
    roster_.add_partner_gap(now, sender, gap);
  }
  if (tracker_.is_ready() && roster_.is_current(now) && adopt_round(now, update.round())) {
    send_summary(now, outbox);
  }
  return !update.has_readings() || frames_.add_medians(now, update.readings());
}

bool IncidentMonitor::add_peer_movements(GridTime now, Peer& peer, const wire::MovementList& part) {
  const std::optional<std::vector<Movement>> movements = decode_movements(part, now);
  if (!movements) {
    return false;
  }
  ledger_.add_movements(now, *movements);
  if (part.version() > peer.movement_version) {
    peer.movement_version = part.version();
    peer.movement_parts.clear();
  }
  if (part.version() == peer.movement_version) {
    peer.movement_parts.insert(part.part_index());
    if (peer.movement_parts.size() == part.part_count()) {
      peer.complete_movement_version = part.version();
    }
  }
  return true;
}

/// Sends each change at once, and repeats the list at each sample, against loss.
void IncidentMonitor::send_movements(GridTime now, Outbox& outbox) {
  Peer& own = peers_[index_];
  std::vector<Movement> movements = roster_.list_movements(now);
  ledger_.add_movements(now, movements);
  if (movements != sent_movements_) {
    sent_movements_ = std::move(movements);
    own.complete_movement_version = to_nanoseconds(now);
  } else if (now - movements_sent_time_ < sample_period) {
    return;
  }
  movements_sent_time_ = now;
  for (wire::MovementList& part :
       encode_movements(sent_movements_, own.complete_movement_version)) {
    wire::ShardUpdate update;
    update.mutable_movements()->Swap(&part);
    send_update(now, std::move(update), outbox);
  }
}

void IncidentMonitor::exchange_frames(GridTime now, Outbox& outbox) {
  for (wire::BusReadings& readings : frames_.take_changed_medians()) {
    wire::ShardUpdate update;
    update.mutable_readings()->Swap(&readings);
    send_update(now, std::move(update), outbox);
  }
  while (std::optional<BusFrame> frame = frames_.take_frame(now)) {
    const SampleIndex missing_count = frame->index - std::exchange(frame_index_, frame->index) - 1;
    gap_time_ = missing_count > 0 ? now : gap_time_;
    if (missing_count >= ShedSchedule::min_outage_count) {
      missing_frame_index_ = frame->index - 1;
    }
    tracker_.add_frame(std::move(*frame));
    ++unaccounted_frame_count_;
    if (is_past_hold(tracker_.get_trace(), ShedSchedule(options_))) {
      emergency_index_ = frame_index_;
    }
    if (tracker_.get_trace().get_sustained_deviation_hz() <
        -ShedSchedule(options_).hold_fall_hz / 2) {
      roster_.record_deep_fall(now);
    }
  }
  // A concentrator that assembles no frames must not lead.
  gap_time_ = to_sample_index(now) - frame_index_ > ShedSchedule::max_fault_count ? now : gap_time_;
}

void IncidentMonitor::handle_timer(GridTime now, Outbox& outbox) {
  frames_.set_max_delay(roster_.get_max_report_delay());
  if (!tracker_.is_ready() || !roster_.is_current(now)) {
    return;
  }
  exchange_frames(now, outbox);
  // An outage of the frames is no reason, unless `record_accounting` finds an opening missing.
  if (unaccounted_frame_count_ > max_unaccounted_count) {
    tracker_.clear_disturbances();
    gap_time_ = now;
  }
  const bool is_disturbed =
      policy_.is_disturbed(tracker_) ||
      now - low_reading_time_ < signature_length * sample_period ||
      to_sample_index(now) - roster_.get_last_opening_index() < listed_opening_count;
  undisturbed_index_ = is_disturbed ? undisturbed_index_ : frame_index_;
  // Only the peers' loads show whether an opening was missed in an outage.
  const bool needs_loads = now - accounted_time_ > max_unaccounted_count * sample_period &&
                           unaccounted_frame_count_ <= max_unaccounted_count;
  if (!is_disturbed && !needs_loads && now - peer_disturbed_time_ > peer_timeout) {
    return record_accounting(now, false);
  }
  send_gaps(now, outbox);
  const bool is_load_due = now - peers_[index_].load_time >= load_period;
  if (is_load_due) {
    send_movements(now, outbox);
    update_own_load(now);
  }
  const bool has_new_round = issue_round(now);
  if (is_load_due || has_new_round) {
    wire::ShardUpdate update;
    update.set_is_disturbed(is_disturbed || needs_loads);
    *update.mutable_load() = peers_[index_].load;
    *update.mutable_round() = summary_.round();
    send_update(now, std::move(update), outbox);
  }
  const bool has_round = now < to_grid_time(summary_.round().expiry_ns());
  const Duration period = has_round ? repeat_period : ShedSchedule::summary_period;
  // A summary stops its relays from deciding alone, so it is sent only while the fleet can decide.
  const bool can_decide =
      now - accounted_time_ < 2 * peer_timeout && !may_have_missed_onset() &&
      to_sample_index(now) - tracker_.get_trace().get_means().get_newest_index() <
          ShedSchedule::max_fault_count;
  if (has_new_round ||
      ((has_round || can_decide) && now - to_grid_time(summary_.sent_ns()) >= period)) {
    send_summary(now, outbox);
  }
}

/// After an interruption, the ledger is complete only if every present concentrator still lists
/// each movement that it has read since. `has_loads` means that their loads are current.
void IncidentMonitor::record_accounting(GridTime now, bool has_loads) {
  const GridTime previous_time = std::exchange(accounted_time_, now);
  unaccounted_frame_count_ = 0;
  if (now - previous_time <= max_unaccounted_count * sample_period) {
    return;
  }
  gap_time_ = now;
  bool is_complete = has_loads;
  for (std::uint32_t index = 0; is_complete && index < peers_.size(); ++index) {
    const std::int64_t unlisted_ns = peers_[index].load.unlisted_ns();
    is_complete = std::ranges::count(peers_[index_].load.absent_concentrators(), index) > 0 ||
                  (unlisted_ns != 0 && to_grid_time(unlisted_ns) < previous_time - peer_timeout);
  }
  if (!is_complete) {
    tracker_.clear_disturbances();
  }
}

/// A loss cannot be located without the frames around its onset. Relays have them, and have decided
/// after `standalone_count` samples.
bool IncidentMonitor::may_have_missed_onset() const {
  // By this sample a loss in the gap has disturbed the grid.
  const SampleIndex evident_index =
      missing_frame_index_ + ShedSchedule(options_).confirmation_count;
  // An emergency shows that they have not, as after an outage of their own samples.
  return frame_index_ - missing_frame_index_ <= ShedSchedule::standalone_count &&
         emergency_index_ < missing_frame_index_ && undisturbed_index_ < evident_index &&
         std::ranges::none_of(tracker_.get_disturbances(), [&](const Disturbance& item) {
           return item.is_confirmed && item.first_index <= evident_index &&
                  missing_frame_index_ - item.first_index < ShedSchedule::standalone_count;
         });
}

void IncidentMonitor::update_own_load(GridTime now) {
  GridTime order_time = now;
  if (const auto& disturbances = tracker_.get_disturbances(); !disturbances.empty()) {
    const GridTime onset = to_sample_time(disturbances.back().first_index);
    order_time = now - onset < order_hold_time ? onset : now;
  }
  Peer& own = peers_[index_];
  own.update_time = own.load_time = now;
  own.load.Clear();
  own.load.set_order_id(get_active_order(tracker_.get_header(), order_time).order_id());
  own.load.set_movement_version(sent_movements_.empty() ? 0 : own.complete_movement_version);
  own.load.set_table_ns(to_nanoseconds(roster_.get_table_time()));
  std::vector<const wire::ShardLoad*> loads;
  loads.reserve(peers_.size());
  for (const Peer& peer : peers_) {
    loads.push_back(now - peer.update_time > peer_timeout ? nullptr
                    : now - peer.load_time > peer_timeout ? &wire::ShardLoad::default_instance()
                                                          : &peer.load);
  }
  const std::vector<std::uint32_t> excluded = list_excluded_concentrators(loads);
  own.load.mutable_excluded_concentrators()->Assign(excluded.begin(), excluded.end());
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    const Peer& peer = peers_[index];
    const bool is_absent = loads[index] == nullptr || std::ranges::count(excluded, index) > 0;
    if (is_absent) {
      own.load.add_absent_concentrators(index);
    } else if (now - peer.load_time <= peer_timeout &&
               find_order_index(tracker_.get_header(), peer.load.order_id())) {
      own.load.set_order_id(std::max(own.load.order_id(), peer.load.order_id()));
    }
  }
  own.load.set_history_s(extend_history_s(0, gap_time_, now));
  own.load.set_unlisted_ns(to_nanoseconds(roster_.get_unlisted_time(now)));
  roster_.write_load(now, own.load);
}

/// The parts add up only while all present concentrators agree on the order and on who is absent,
/// and the openings that they omit have arrived.
std::optional<FleetLoad> IncidentMonitor::merge_loads(GridTime now) const {
  const wire::ShardLoad& own = peers_[index_].load;
  if (std::ranges::count(own.absent_concentrators(), index_) > 0) {
    return std::nullopt;
  }
  FleetLoad fleet(grid_->feeders.size(), ledger_.get_openings());
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    const Peer& peer = peers_[index];
    if (std::ranges::count(own.absent_concentrators(), index) > 0) {
      continue;
    }
    if (now - peer.load_time > peer_timeout || peer.load.order_id() != own.order_id() ||
        !std::ranges::equal(peer.load.absent_concentrators(), own.absent_concentrators()) ||
        peer.load.movement_version() > peer.complete_movement_version) {
      return std::nullopt;
    }
    fleet.add_shard(peer.load);
  }
  return fleet.get_coverage() >= min_coverage ? std::optional(std::move(fleet)) : std::nullopt;
}

/// The largest of several estimates would be too large, so only one is used: that of the first
/// present concentrator with the longest history. Two may lead briefly, and their rounds then
/// merge.
bool IncidentMonitor::is_leading() const {
  const wire::ShardLoad& own = peers_[index_].load;
  return std::ranges::none_of(peer_ids_, [&](NodeId peer) {
    // Histories of different times would pass the lead around once in each second.
    const GridTime time = std::max(peers_[peer.index].load_time, peers_[index_].load_time);
    const auto compute_history_s = [time](const Peer& item) {
      return extend_history_s(item.load.history_s(), item.load_time, time);
    };
    return std::ranges::count(own.absent_concentrators(), peer.index) == 0 &&
           std::pair(compute_history_s(peers_[peer.index]), index_) >
               std::pair(compute_history_s(peers_[index_]), peer.index);
  });
}

bool IncidentMonitor::issue_round(GridTime now) {
  const std::optional<FleetLoad> load = merge_loads(now);
  if (load) {
    record_accounting(now, true);
    tracker_.add_load(to_sample_index(now), *load);
  }
  tracker_.update_sizes();
  const bool is_adaptive =
      options_.scheme == Scheme::adaptive && !options_.naive_independent_shares;
  std::optional<wire::ShedRound> round =
      load && is_adaptive ? policy_.plan_round(tracker_, *load) : std::nullopt;
  // A partial round would stop the relays from sizing a loss that only they have recorded.
  const bool are_relays_deciding = may_have_missed_onset() && frame_index_ - missing_frame_index_ <
                                                                  ShedSchedule::max_fault_count;
  if (!round || !is_leading() || are_relays_deciding) {
    return false;
  }
  round->set_order_id(peers_[index_].load.order_id());
  round->set_issued_ns(to_nanoseconds(now));
  round->set_expiry_ns(to_nanoseconds(now + frames_.get_latency() + round_lifetime));
  return adopt_round(now, *round);
}

bool IncidentMonitor::adopt_round(GridTime now, const wire::ShedRound& round) {
  const wire::ShedRound& current = summary_.round();
  const GridTime expiry = to_grid_time(round.expiry_ns());
  // Its summaries must not repeat a reservation that a round which it missed has ended.
  if (std::max(expiry, to_grid_time(current.expiry_ns())) <= now &&
      round.issued_ns() > current.issued_ns() && round.issued_ns() <= round.expiry_ns()) {
    *summary_.mutable_round() = round;
    summary_.clear_excluded_feeders();
  }
  const bool is_covered =
      now < to_grid_time(current.expiry_ns()) &&
      (round.order_id() != current.order_id() || round.rank() <= current.rank());
  if (expiry <= now || expiry > now + 1s || round.issued_ns() < 0 ||
      round.issued_ns() > round.expiry_ns() || round.onset_ns() < 0 || is_covered) {
    return false;
  }
  *summary_.mutable_round() = round;
  roster_.apply_round(peers_[index_].load, summary_);
  tracker_.add_round(round);
  return true;
}

void IncidentMonitor::send_update(GridTime now, wire::ShardUpdate update, Outbox& outbox) const {
  update.set_sent_ns(to_nanoseconds(now));
  auto message = std::make_shared<wire::Message>();
  message->mutable_shard_update()->Swap(&update);
  send_to_each(peer_ids_, message, outbox);
}

void IncidentMonitor::send_gaps(GridTime now, Outbox& outbox) {
  if (now - gaps_sent_time_ < sample_period) {
    return;
  }
  const std::vector<wire::SubstationGap> gaps = roster_.list_gaps(now);
  wire::ShardUpdate update;
  for (const wire::SubstationGap& gap : gaps) {
    *update.add_gaps() = gap;
    if (update.gaps_size() == max_gaps_per_message || &gap == &gaps.back()) {
      send_update(now, std::exchange(update, {}), outbox);
      gaps_sent_time_ = now;
    }
  }
}

/// Whether the others count its relays, and so decide which of them follow a round.
bool IncidentMonitor::is_replaced(GridTime now) const {
  const auto& absent = peers_[index_].load.absent_concentrators();
  return now - accounted_time_ >= 2 * peer_timeout &&
         std::ranges::any_of(peer_ids_, [&](NodeId peer) {
           return std::ranges::count(absent, peer.index) == 0 &&
                  std::ranges::count(peers_[peer.index].load.absent_concentrators(), index_) > 0;
         });
}

void IncidentMonitor::send_summary(GridTime now, Outbox& outbox) {
  if (is_replaced(now)) {
    return;
  }
  summary_.set_sent_ns(to_nanoseconds(now));
  summary_.set_deviation_hz(tracker_.get_trace().get_lowest_deviation_hz());
  auto message = std::make_shared<wire::Message>();
  *message->mutable_incident_summary() = summary_;
  send_to_each(roster_.get_relays(), message, outbox);
}

}  // namespace zomara
