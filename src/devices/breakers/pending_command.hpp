#pragma once

#include <algorithm>
#include <optional>

#include "common/core/process_bus.hpp"
#include "common/protocol/log_limits.hpp"

namespace zomara {

/// The result of a request that writes a coil on.
enum class WriteResult : std::uint8_t { unsent, unanswered, acknowledged };

/// A relay's command whose effect no poll has yet shown or excluded.
struct PendingCommand {
  BreakerCommand command;
  GridTime arrival_time;
  WriteResult result = WriteResult::unsent;
  /// The latest time at which the device can have executed the write. Without a response, that is
  /// the next successful poll.
  std::optional<GridTime> execution_time;
  /// A write can have opened the breaker between these times. Until a write, they are the epoch.
  GridTime first_effect_time;
  GridTime last_effect_time;

  /// Whether it can have caused an opening whose earliest evidence is from `time`.
  bool explains_opening(GridTime time) const {
    return command.operation == BreakerOperation::open && first_effect_time <= time &&
           time <= last_effect_time;
  }

  /// A poll that is requested after this time shows the command's effect.
  GridTime get_deadline() const {
    if (result == WriteResult::unsent) {
      return command.expiry;
    }
    return execution_time ? *execution_time + max_travel_time : GridTime::max();
  }

  /// Whether the poll of `request_time` may misstate the position at `sample_time`. For a trip, the
  /// shed schedule allows for a write and a poll that each take up to one sample period.
  bool invalidates_reading(GridTime request_time, GridTime sample_time) const {
    if (command.operation == BreakerOperation::close) {
      return result != WriteResult::unsent;
    }
    return sample_time - request_time > 2 * sample_period ||
           execution_time.value_or(sample_time) - arrival_time > sample_period;
  }
};

}  // namespace zomara
