#include "devices/exploration/switching_model.hpp"

#include <algorithm>
#include <cmath>

#include "common/protocol/report.hpp"
#include "devices/breakers/bus_status.hpp"

namespace zomara {
namespace {

constexpr double peak_mw = 3;
constexpr std::uint16_t initial_counter = 7;
constexpr Duration sample_delay = 2 * sample_period;
constexpr Duration slow_response_time = 160ms;
constexpr Duration trip_lifetime = 80ms;
constexpr Duration close_lifetime = 100ms;
constexpr Duration close_interval = 200ms;
/// It outlasts the lockout after a close pulse.
constexpr Duration restore_duration = 2800ms;
/// With the default settings, from a write's response until the load must have stopped.
constexpr Duration max_trip_time = 160ms;
/// From the start of a gateway until the leader has confirmed its counts.
constexpr Duration confirmation_delay = 100ms;

}  // namespace

SwitchingModel::SwitchingModel(const ModelOptions& options)
    : options_(options), now_(trip_time - 2s) {
  while (get_offset() < start_offset) {
    run_step();
  }
}

bool SwitchingModel::is_possible(Disturbance disturbance) const {
  switch (disturbance) {
    case Disturbance::crew_opens:
      return !breaker_.state.is_open;
    case Disturbance::crew_closes:
    case Disturbance::crew_closes_and_opens:
      // A closing spring needs this long.
      return breaker_.state.is_open && now_ - breaker_.last_movement.time >= 300ms;
    case Disturbance::failover:
    case Disturbance::restart:
    case Disturbance::reboot_with_empty_disk:
      return gateway_.has_value();
    case Disturbance::late_command:
    case Disturbance::repeated_trip:
      return now_ > trip_time;
    default:
      return disturbance < Disturbance::lost_write || get_offset() == start_offset ||
             get_offset() == restore_offset;
  }
}

void SwitchingModel::apply_disturbance(Disturbance disturbance) {
  Duration duration = response_timeout;
  switch (disturbance) {
    case Disturbance::crew_opens:
    case Disturbance::crew_closes:
      breaker_.move_breaker({now_, disturbance == Disturbance::crew_opens, true});
      break;
    case Disturbance::crew_closes_and_opens:
      breaker_.move_breaker({now_, false, true});
      breaker_.next_movement = {now_ + 80ms, true, true};
      break;
    case Disturbance::slow_read:
    case Disturbance::lost_read:
      read_disturbance_ = disturbance;
      break;
    case Disturbance::device_outage:
      device_outage_end_ = now_ + (duration = 1s);
      break;
    case Disturbance::stream_outage:
      stream_outage_end_ = now_ + (duration = 600ms);
      break;
    case Disturbance::disk_stall:
      disk_stall_end_ = now_ + (duration = 1s);
      break;
    case Disturbance::failover:
      stop_gateway(60ms);
      break;
    case Disturbance::reboot_with_empty_disk:
      stop_gateway(duration = 600ms);
      // Nothing remembers a pulse, so the device must end it, as docs/commissioning.md requires.
      breaker_.is_coil_on = {};
      disk_ = {};
      ring_ = {};
      command_slot_.reset();
      break;
    case Disturbance::restart:
      stop_gateway(duration = 600ms);
      break;
    case Disturbance::late_command:
      post_command({.expiry = trip_time + trip_lifetime});
      break;
    case Disturbance::repeated_trip:
      post_command({.expiry = now_ + trip_lifetime});
      break;
    case Disturbance::stuck_breaker:
      breaker_.ignores_next_pulse = true;
      break;
    case Disturbance::line_fault:
      breaker_.has_line_fault = true;
      break;
    default:
      write_disturbance_ = disturbance;
  }
  activity_time_ = std::max(activity_time_, now_ + duration);
}

void SwitchingModel::run_step() {
  breaker_.advance_time(now_);
  std::shift_right(was_open_.begin(), was_open_.end(), 1);
  was_open_.front() = breaker_.state.is_open;
  if (!gateway_ && now_ >= gateway_start_time_) {
    start_gateway();
  }
  run_relay();
  if (gateway_) {
    if (now_ == gateway_->start_time + confirmation_delay) {
      if (fleet_baseline_) {
        gateway_->tracker.inherit_baseline(1, *fleet_baseline_);
      }
      gateway_->tracker.confirm_state(is_planted(PlantedFault::skips_confirmation) ? BreakerState()
                                                                                   : fleet_state_);
    }
    run_driver();
    publish_sample();
    run_disk();
  }
  now_ += sample_period;
}

void SwitchingModel::stop_gateway(Duration duration) {
  // The device has received this write, and executes it whether or not anybody awaits its response.
  if (gateway_->request && gateway_->request->write) {
    execute_write(*gateway_->request->write);
  }
  gateway_.reset();
  gateway_start_time_ = now_ + duration;
  // Only the movements that the fleet has seen are certain to survive.
  read_movement_count_ = count_movements(fleet_state_);
  was_read_open_ = fleet_state_.is_open;
}

void SwitchingModel::start_gateway() {
  Gateway& gateway = gateway_.emplace(Gateway{now_, BreakerTracker(disk_, peak_mw)});
  BreakerTracker& tracker = gateway.tracker;
  tracker.set_breaker_times({});
  for (std::size_t age = 0; age < ring_.size(); ++age) {
    const GridTime time = now_ - static_cast<int>(age) * sample_period;
    const auto [sample_time, bits] =
        ring_.at(time.time_since_epoch() / sample_period % ring_.size());
    if (sample_time == time) {
      inherit_breaker_status(tracker, time, bits);
    }
  }
  const std::optional<BreakerCommand> command =
      command_slot_ ? std::optional(tracker.inherit_command(now_, *command_slot_)) : std::nullopt;
  tracker.set_counter_id(1);
  tracker.set_close_supervised(options_.supervision != Supervision::none ||
                               is_planted(PlantedFault::assumes_supervision));
  if (!is_planted(PlantedFault::forgets_coils)) {
    gateway.pulses = PulseController(now_, tracker.get_record());
  }
  if (command && now_ <= command->expiry) {
    gateway.pulses.queue_command(now_, *command, tracker);
  }
}

void SwitchingModel::post_command(const BreakerCommand& command) {
  command_slot_ = command;
  if (gateway_) {
    gateway_->pulses.queue_command(now_, command, gateway_->tracker);
  }
  if (command.operation == BreakerOperation::open && now_ <= command.expiry) {
    if (trip_windows_.empty() || now_ > trip_windows_.back().second) {
      // A successor knows the time of a command only to within one step.
      trip_windows_.emplace_back(now_ - sample_period, now_);
    }
    trip_windows_.back().second = std::max(trip_windows_.back().second, now_ + max_trip_time);
  }
}

void SwitchingModel::run_relay() {
  const Duration offset = get_offset();
  if (offset >= 0s && offset <= 2 * sample_period) {
    post_command({.expiry = trip_time + trip_lifetime});
  }
  const bool is_named =
      options_.supervision == Supervision::none && !is_planted(PlantedFault::assumes_supervision);
  if (offset == restore_offset && fleet_state_.is_open && is_logged_as_shed_) {
    restore_count_ = fleet_state_.operation_count;
  }
  if (restore_count_ && offset < restore_offset + restore_duration &&
      (offset - restore_offset) % close_interval == 0s) {
    const bool has_permission =
        is_named && known_sample_time_ >= now_ - sample_delay - sample_period &&
        unobserved_until_ && *unobserved_until_ < trip_time + restore_offset;
    post_command({.operation = BreakerOperation::close,
                  .mode = TripMode::operator_command,
                  .operation_count = *restore_count_,
                  .expiry = now_ + close_lifetime,
                  .may_close_unobserved =
                      has_permission || is_planted(PlantedFault::ignores_unobserved_flag)});
  }
}

/// Follows the order of `ModbusDriver`. A request without a disturbance takes no time.
void SwitchingModel::run_driver() {
  Gateway& gateway = *gateway_;
  if (gateway.request && gateway.request->end_time <= now_) {
    finish_request();
  }
  if (gateway.request || begin_pulse()) {
    return;
  }
  begin_read();
  if (gateway.request || begin_pulse()) {
    return;
  }
  for (const BreakerOperation operation : {BreakerOperation::open, BreakerOperation::close}) {
    if (gateway.pulses.is_pulse_complete(operation, now_)) {
      gateway.request = {now_, now_, {}, OutputWrite{.operation = operation}};
      finish_request();
    }
  }
}

void SwitchingModel::begin_read() {
  const std::optional<Disturbance> disturbance = std::exchange(read_disturbance_, std::nullopt);
  if (disturbance == Disturbance::lost_read || now_ < device_outage_end_) {
    gateway_->request = {now_, now_ + response_timeout};
    return;
  }
  const bool has_counter = options_.has_counter && !is_planted(PlantedFault::ignores_counter);
  const BreakerReading reading{
      .is_open = breaker_.state.is_open,
      .counter = has_counter ? std::optional<std::uint16_t>(initial_counter +
                                                            breaker_.state.operation_count)
                             : std::nullopt,
      .has_two_contacts = true,
      .is_close_blocked = options_.supervision == Supervision::inputs &&
                          breaker_.is_close_blocked &&
                          !is_planted(PlantedFault::ignores_close_block)};
  gateway_->request = {now_,
                       now_ + (disturbance ? slow_response_time : 0s),
                       reading,
                       {},
                       count_movements(breaker_.state)};
  if (!disturbance) {
    finish_request();
  }
}

/// Returns true if the device is busy afterwards.
bool SwitchingModel::begin_pulse() {
  Gateway& gateway = *gateway_;
  std::optional<BreakerCommand> command = gateway.pulses.get_queued_command();
  if (!command) {
    return false;
  }
  if (is_planted(PlantedFault::renews_queued_command)) {
    BreakerCommand renewed = *command;
    renewed.expiry = now_ + sample_period;
    gateway.pulses.queue_command(now_, renewed, gateway.tracker);
  }
  const std::optional<OutputWrite> write = gateway.pulses.begin_pulse(now_, gateway.tracker);
  if (!write) {
    return false;
  }
  activity_time_ = std::max(activity_time_, now_);
  // An automatic trip may wait for a device that keeps responding.
  const bool may_wait =
      write->operation == BreakerOperation::open && now_ - read_response_time_ <= device_timeout;
  require(now_ <= command->expiry || may_wait, "an expired command is written");
  if (write->operation == BreakerOperation::close) {
    check_closing();
  } else {
    trip_windows_.back().second = now_ + response_timeout + max_trip_time;
  }
  const std::optional<Disturbance> disturbance =
      now_ < device_outage_end_ ? Disturbance::lost_write
                                : std::exchange(write_disturbance_, std::nullopt);
  if (!disturbance) {
    gateway.request = {now_, now_, {}, write};
    finish_request();
  } else if (disturbance == Disturbance::refused_write) {
    gateway.pulses.finish_write(now_, *write, WriteResponse::refused, gateway.tracker);
  } else if (disturbance == Disturbance::slow_write) {
    gateway.request = {now_, now_ + slow_response_time, {}, write};
  } else {
    gateway.request = {now_, now_ + response_timeout};
    if (disturbance == Disturbance::lost_write_response) {
      execute_write(*write);
    }
  }
  return gateway.request.has_value();
}

void SwitchingModel::execute_write(const OutputWrite& write) {
  if (breaker_.write_coil(now_, write.operation, write.is_on) &&
      write.operation == BreakerOperation::close) {
    // Only a counter can prove that a pulse without a response has not moved the breaker.
    const bool may_repeat = options_.has_counter && !gateway_->has_acknowledged_close &&
                            breaker_.state.operation_count == restore_count_;
    require(++close_pulse_count_ == 1 || may_repeat, "one close order gets two pulses");
  }
}

void SwitchingModel::finish_request() {
  Gateway& gateway = *gateway_;
  const Request request = *std::exchange(gateway.request, std::nullopt);
  if (request.write) {
    execute_write(*request.write);
    gateway.tracker.add_response(now_);
    const bool is_close =
        request.write->is_on && request.write->operation == BreakerOperation::close;
    gateway.pulses.finish_write(now_, *request.write, WriteResponse::acknowledged, gateway.tracker);
    if (!request.write->is_on && is_planted(PlantedFault::releases_lockout)) {
      gateway.tracker.set_write_result(now_, WriteResult::unsent);
    }
    if (request.write->is_on && request.write->operation == BreakerOperation::open) {
      trip_windows_.back().second = now_ + max_trip_time;
    }
    gateway.has_acknowledged_close |= is_close;
  } else if (request.reading) {
    if (breaker_.last_movement.time > read_request_time_) {
      is_cycle_in_short_gap_ = was_read_open_ && now_ - read_response_time_ <= device_timeout;
    }
    was_read_open_ = request.reading->is_open;
    read_request_time_ = request.start_time;
    read_response_time_ = now_;
    gateway.tracker.add_response(now_);
    if (gateway.debouncer.accept_position(now_, request.reading->is_open)) {
      may_miss_opening_ |= request.movement_count > read_movement_count_ + 1;
      read_movement_count_ = request.movement_count;
      gateway.tracker.add_reading(now_, *request.reading, now_ - request.start_time);
    }
  }
}

/// A write of the file takes one step.
void SwitchingModel::run_disk() {
  Gateway& gateway = *gateway_;
  if (gateway.unsaved_record && now_ >= disk_stall_end_) {
    disk_ = *std::exchange(gateway.unsaved_record, std::nullopt);
    gateway.tracker.mark_saved(disk_);
  }
  if (const CounterRecord record = gateway.tracker.get_record();
      !gateway.unsaved_record && record != disk_) {
    gateway.unsaved_record = record;
  }
}

void SwitchingModel::publish_sample() {
  BreakerTracker& tracker = gateway_->tracker;
  const GridTime time = now_ - sample_delay;
  const bool has_load = options_.has_load && now_ >= stream_outage_end_;
  tracker.add_measurement(
      time, has_load ? Measurement{50, 1, was_open_.back() ? 0.0 : 2.0} : Measurement());
  const std::uint32_t bits = pack_breaker_status(tracker, time, now_);
  ring_.at(time.time_since_epoch() / sample_period % ring_.size()) = {time, bits};
  read_sample(time, bits);
  if ((bits & unsaved_counter_flag) == 0) {
    fleet_baseline_ = disk_.baseline ? disk_.baseline : fleet_baseline_;
  }
}

void SwitchingModel::read_sample(GridTime time, std::uint32_t bits) {
  const BreakerState state = unpack_breaker(bits);
  if ((bits & unsaved_counter_flag) == 0) {
    require(state.operation_count <= breaker_.state.operation_count, "an opening is counted twice");
    if (state.operation_count > fleet_state_.operation_count) {
      is_logged_as_shed_ = state.operation_count == 1 && (bits & unexplained_opening_flag) == 0;
    }
    if (count_movements(state) > count_movements(fleet_state_)) {
      fleet_state_ = state;
    }
  }
  // A name permits a closing only if it follows the newest gap, as in the relay.
  if ((bits & unobserved_breaker_flag) == 0) {
    unobserved_until_.reset();
  } else if (!unobserved_until_ || time - known_sample_time_ > sample_period) {
    unobserved_until_ = time;
  }
  known_sample_time_ = (bits & unknown_breaker_flag) == 0 ? time : known_sample_time_;
}

void SwitchingModel::check_closing() {
  const BreakerModel::Movement& movement = breaker_.last_movement;
  if (!movement.is_opening || !movement.is_local) {
    return;
  }
  // No gateway can see what happens after the device has answered its newest possible poll.
  const bool follows_poll = movement.time > read_request_time_ && now_ == read_response_time_;
  // The interlock in the close circuit covers an opening with the inputs of the trip's own.
  const bool is_interlocked =
      options_.supervision == Supervision::interlock &&
      (breaker_.state.operation_count == 1 || !options_.has_counter) &&
      std::ranges::any_of(trip_windows_, [&](const auto& window) {
        return window.first <= movement.time && movement.time <= window.second;
      });
  // An operator who names a feeder answers for what happened to it before. Without a counter,
  // the name also covers a closing and an opening between two polls within `device_timeout`.
  const bool is_named = options_.supervision == Supervision::none &&
                        !is_planted(PlantedFault::assumes_supervision) &&
                        (movement.time < trip_time + restore_offset ||
                         (!options_.has_counter && is_cycle_in_short_gap_));
  require(follows_poll || is_interlocked || is_named, "a locally opened breaker is closed");
}

bool SwitchingModel::is_settled() const {
  const bool is_restoring =
      restore_count_ && breaker_.state.is_open && get_offset() < restore_offset + restore_duration;
  const GridTime activity_time = std::max(activity_time_, breaker_.last_movement.time);
  const bool is_counted = fleet_state_ == breaker_.state;
  return get_offset() > restore_offset && !is_restoring &&
         now_ - activity_time >= (is_counted ? 800ms : 4s);
}

void SwitchingModel::check_final_state() {
  // Without a counter, a closing and an opening that no poll showed can leave no trace.
  require(fleet_state_ == breaker_.state || (may_miss_opening_ && !options_.has_counter),
          "an opening is not counted");
  require(std::ranges::count(breaker_.is_coil_on, true) == 0, "a coil stays on");
}

void SwitchingModel::require(bool condition, std::string_view violation) {
  violation_ = condition || !violation_.empty() ? violation_ : violation;
}

}  // namespace zomara
