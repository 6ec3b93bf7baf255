#pragma once

#include <array>
#include <optional>

#include "devices/breakers/breaker_driver.hpp"
#include "devices/breakers/breaker_tracker.hpp"

namespace zomara {

/// Turns the commands for one breaker into pulses of its two outputs. It does no I/O.
class PulseController {
 public:
  /// Longer than a breaker needs to latch, and than a relay repeats its command.
  static constexpr Duration pulse_duration = 250ms;

  PulseController() = default;
  /// Ends the pulses that `record` shows, which a previous gateway began.
  PulseController(GridTime now, const CounterRecord& record);

  /// Replaces the queued command.
  void queue_command(GridTime now, const BreakerCommand& command, BreakerTracker& tracker);
  const std::optional<BreakerCommand>& get_queued_command() const { return command_; }

  /// Takes the queued command. Returns its write, unless `tracker` refuses the command or the
  /// output is known to be on. A close command stays queued until the breaker has just been read,
  /// so call this after each poll too.
  std::optional<OutputWrite> begin_pulse(GridTime now, BreakerTracker& tracker);
  void finish_write(GridTime now, const OutputWrite& write, WriteResponse response,
                    BreakerTracker& tracker);

  bool is_pulse_complete(BreakerOperation operation, GridTime time) const;
  /// Whether an output may be on, and was due to be reset less than `device_timeout` ago.
  bool has_recent_pulse(GridTime now) const;

 private:
  enum class OutputState : std::uint8_t { off, possibly_on, on };
  enum class OutputEvent : std::uint8_t { set_sent, set_acknowledged, reset_completed };

  struct Output {
    OutputState state = OutputState::off;
    GridTime end_time;

    void apply_event(GridTime now, OutputEvent event);
  };

  std::optional<BreakerCommand> command_;
  std::array<Output, 2> outputs_;  ///< By `BreakerOperation`.
};

}  // namespace zomara
