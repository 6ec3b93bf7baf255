#pragma once

#include <variant>

#include "common/core/process_bus.hpp"

namespace zomara {

/// Follows a relay's command until a poll has shown or excluded its effect.
///
///     Idle --CommandReceived--> Queued --WriteSent--> InFlight
///     InFlight --WriteAcknowledged, PollAccepted--> Executed --WriteSent--> InFlight
///     InFlight, Executed --WriteRefused--> Queued
///     any --CommandInherited--> InFlight
///     any --PollAccepted, with a movement or after the command's deadline--> Idle
class CommandProgress {
 public:
  /// A write can have opened the breaker between these times. Without one, both are the epoch.
  struct EffectWindow {
    GridTime first_time;
    GridTime last_time;
  };

  struct CommandReceived {
    BreakerCommand command;
  };
  /// The previous gateway may have written `command`.
  struct CommandInherited {
    BreakerCommand command;
  };
  struct WriteSent {
    bool was_breaker_closed;  ///< A recent reading or the load shows that.
  };
  struct WriteAcknowledged {};
  struct WriteRefused {};
  struct PollAccepted {
    GridTime request_time;
    bool has_moved;
    bool has_trip_interrupted_load;
  };
  using Event = std::variant<CommandReceived, CommandInherited, WriteSent, WriteAcknowledged,
                             WriteRefused, PollAccepted>;

  void apply_event(GridTime now, const Event& event);

  bool is_idle() const { return std::holds_alternative<Idle>(phase_); }
  bool has_operation(BreakerOperation operation) const {
    return !is_idle() && command_.operation == operation;
  }
  /// Whether a command that arrived by `time` has yet to be written.
  bool is_queued_since(GridTime time) const {
    return std::holds_alternative<Queued>(phase_) && arrival_time_ <= time;
  }
  const EffectWindow& get_effect_window() const { return window_; }

  /// Whether the command can have caused an opening whose earliest evidence is from `time`.
  bool explains_opening(GridTime time) const;
  /// Whether the poll of `request_time` may misstate the position at `sample_time`.
  bool invalidates_reading(GridTime request_time, GridTime sample_time) const;

 private:
  struct Idle {};
  struct Queued {};
  struct InFlight {};
  struct Executed {
    GridTime time;  ///< The latest at which the device can have executed the write.
  };

  /// A poll that is requested after the returned time shows the command's effect.
  GridTime get_deadline() const;

  std::variant<Idle, Queued, InFlight, Executed> phase_;
  // The rest are meaningless in `Idle`.
  BreakerCommand command_;
  GridTime arrival_time_;
  EffectWindow window_;
};

}  // namespace zomara
