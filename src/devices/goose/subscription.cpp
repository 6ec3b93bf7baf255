#include "devices/goose/subscription.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "devices/points/device_fault.hpp"

namespace zomara {
namespace {

/// It takes 16 KiB, and a breaker's operation is about three states.
constexpr std::size_t max_history_size = 1024;

/// Both counters wrap.
bool is_ahead(std::uint32_t number, std::uint32_t other) {
  return static_cast<std::int32_t>(number - other) > 0;
}

GridTime compute_expiry(const ReceivedMessage& received) {
  return received.time + std::min<Duration>(received.message.time_allowed_to_live_ms * 1ms,
                                            Subscription::max_time_allowed_to_live);
}

/// Returns t, rounded down to a second, unless the device has no clock. Such a device can send the
/// same stNum and t after each start. It flags t, or begins at a fixed date, such as 1970 or 2000.
std::optional<GridTime> find_state_time(const ReceivedMessage& received) {
  constexpr std::uint64_t clock_fault_bits = 0x60;  // ClockFailure and ClockNotSynchronized.
  const std::uint64_t state_time = received.message.state_time;
  const GridTime time(static_cast<std::int64_t>(state_time >> 32) * 1s);
  return (state_time & clock_fault_bits) == 0 && received.time - time < std::chrono::years(1)
             ? std::optional(time)
             : std::nullopt;
}

}  // namespace

bool Subscription::Position::continues_from(const Position& earlier) const {
  return state_number == earlier.state_number
             ? is_ahead(sequence_number, earlier.sequence_number) &&
                   state_time >= earlier.state_time
             : state_number == get_next_number(earlier.state_number);
}

/// A publisher that restarts begins again at stNum 1, with a later time.
bool Subscription::Position::is_newer_than(const Position& other) const {
  return continues_from(other) || state_time > other.state_time ||
         (state_time == other.state_time && is_ahead(state_number, other.state_number));
}

Subscription::Result Subscription::handle_message(const ReceivedMessage& received) {
  const GooseMessage& message = received.message;
  const GooseAddress& address = received.header.destination;
  // These two come from another sender, even if it copies the publisher's address.
  if (received.header.has_simulation_bit) {
    return {.rejection = {{RejectionCause::simulated, "the simulation bit is set"}}};
  }
  // A switch may remove the tag, and may give a priority-tagged frame its port's VLAN.
  if (address.vlan_id != 0 && block_.address.vlan_id != 0 &&
      address.vlan_id != block_.address.vlan_id) {
    return {.rejection = {
                {RejectionCause::mismatched,
                 fmt::format("VLAN is {}, expected {}", address.vlan_id, block_.address.vlan_id)}}};
  }
  if (std::optional<Rejection> rejection = check_configuration(received)) {
    return invalidate_values(received, std::move(*rejection));
  }
  // The last byte of the time is its quality.
  const Position position{message.state_number, message.sequence_number, message.state_time >> 8};
  Network& network = networks_.at(received.network_index);
  const std::optional<Position> previous = std::exchange(network.position, position);
  network.expiry = compute_expiry(received);
  if (position == position_) {
    return {};
  }
  // A publisher can restart with a clock that is behind. One delayed frame has no successor.
  const bool has_expired =
      !is_valid(received.time) && received.time - arrival_time_ > device_timeout;
  const bool continues_network = previous && position.continues_from(*previous);
  // A restart follows the last accepted frame, so a state from before that frame is a recording.
  const bool is_recording =
      position_ && find_state_time(received).value_or(arrival_time_) + 1s < arrival_time_;
  const bool has_restarted =
      has_expired && continues_network && previous != position_ && !is_recording;
  // After a backward step of the publisher's clock, such a frame has the later time.
  const bool is_lagging = position_ && continues_network && !position.continues_from(*position_) &&
                          is_ahead(position_->state_number, position.state_number);
  const bool is_replay = is_replayed(position);
  if (!is_replay &&
      (!position_ || (position.is_newer_than(*position_) && !is_lagging) || has_restarted)) {
    return accept_message(received, position);
  }
  if ((!previous || continues_network) && !(has_expired && is_recording)) {
    return {};  // This network is slower than the other.
  }
  network.position = has_expired && !is_replay ? position : previous;
  return {.rejection = {
              {RejectionCause::stale, "stNum, sqNum and t precede those of an earlier frame"}}};
}

bool Subscription::is_replayed(const Position& position) const {
  return std::ranges::any_of(history_, [&](const Position& accepted) {
    return position.has_same_state(accepted) &&
           !is_ahead(position.sequence_number, accepted.sequence_number);
  });
}

void Subscription::record_position(const ReceivedMessage& received, const Position& position) {
  if (!history_.empty() && history_.back().has_same_state(position)) {
    history_.back() = position;
  } else if (find_state_time(received)) {
    if (history_.size() == max_history_size) {
      history_.pop_front();
    }
    history_.push_back(position);
  }
}

std::optional<Rejection> Subscription::check_configuration(const ReceivedMessage& received) const {
  const GooseMessage& message = received.message;
  const auto describe_mismatch = [](std::string_view name, const auto& value,
                                    const auto& expected) {
    return Rejection{RejectionCause::mismatched,
                     fmt::format("{} is {}, expected {}", name, value, expected)};
  };
  if (message.is_simulation) {
    return Rejection{RejectionCause::simulated, "the test or simulation flag is set"};
  }
  if (message.needs_commissioning) {
    return describe_mismatch("ndsCom", true, false);
  }
  if (message.configuration_revision != block_.configuration_revision) {
    return describe_mismatch("confRev", message.configuration_revision,
                             block_.configuration_revision);
  }
  if (message.data_set != block_.data_set) {
    return describe_mismatch("datSet", message.data_set, block_.data_set);
  }
  if (!message.go_id.empty() && !block_.go_id.empty() && message.go_id != block_.go_id) {
    return describe_mismatch("goID", message.go_id, block_.go_id);
  }
  if (message.entry_count != block_.entry_count) {
    return describe_mismatch("numDatSetEntries", message.entry_count, block_.entry_count);
  }
  return std::nullopt;
}

Subscription::Result Subscription::accept_message(const ReceivedMessage& received,
                                                  const Position& position) {
  const GooseMessage& message = received.message;
  const bool is_continuous = position_ && position.continues_from(*position_);
  const bool has_other_data = !position_ || message.data != data_;
  const bool is_same_state = is_continuous && position.state_number == position_->state_number;
  if (has_other_data) {
    try {
      std::vector<DataValue> values = decode_data_values(message);
      if (!std::ranges::equal(values, block_.attributes, {}, &DataValue::child_count,
                              &DataAttribute::child_count)) {
        return invalidate_values(received, {RejectionCause::mismatched,
                                            "allData has another structure than the data set"});
      }
      values_ = std::move(values);
      data_ = message.data;
    } catch (const InputError& error) {
      return invalidate_values(received, {RejectionCause::malformed, error.what()});
    }
  }
  const bool is_announced = !is_same_state && std::exchange(announced_values_, values_) != values_;
  Result result{
      .has_changed = has_other_data || is_announced || !is_continuous || !is_valid(received.time),
      .gap_start = position_ && !is_continuous ? std::optional(arrival_time_) : std::nullopt};
  position_ = position;
  record_position(received, position);
  source_ = received.header.source;
  arrival_time_ = received.time;
  expiry_ = compute_expiry(received);
  for (Network& network : networks_) {
    network.expiry = network.expiry.value_or(expiry_);
  }
  return result;
}

Subscription::Result Subscription::invalidate_values(const ReceivedMessage& received,
                                                     Rejection rejection) {
  const bool has_changed = received.header.source == source_ && is_valid(received.time);
  expiry_ = has_changed ? GridTime::min() : expiry_;
  return {.has_changed = has_changed, .rejection = std::move(rejection)};
}

bool Subscription::is_network_silent(std::size_t network_index, GridTime now) const {
  return is_valid(now) && now > networks_.at(network_index).expiry.value_or(now) + device_timeout;
}

}  // namespace zomara
