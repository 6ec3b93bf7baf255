#include "devices/breakers/pulse_controller.hpp"

#include <algorithm>
#include <utility>

namespace zomara {

void PulseController::Output::apply_event(GridTime now, OutputEvent event) {
  switch (event) {
    case OutputEvent::set_sent:
      *this = {OutputState::possibly_on, now + pulse_duration};
      break;
    case OutputEvent::set_acknowledged:
      state = OutputState::on;
      break;
    case OutputEvent::reset_completed:
      state = OutputState::off;
      break;
  }
}

PulseController::PulseController(GridTime now, const CounterRecord& record) {
  for (std::size_t index = 0; index < outputs_.size(); ++index) {
    if (record.is_coil_on.at(index)) {
      outputs_.at(index).apply_event(now, OutputEvent::set_sent);
    }
  }
}

void PulseController::queue_command(GridTime now, const BreakerCommand& command,
                                    BreakerTracker& tracker) {
  tracker.add_command(now, command);
  command_ = command;
}

std::optional<OutputWrite> PulseController::begin_pulse(GridTime now, BreakerTracker& tracker) {
  if (command_ && command_->operation == BreakerOperation::close && now <= command_->expiry &&
      !tracker.has_fresh_reading(now)) {
    return std::nullopt;
  }
  const std::optional<BreakerCommand> command = std::exchange(command_, std::nullopt);
  if (!command || !tracker.accepts_command(now, *command)) {
    return std::nullopt;
  }
  Output& output = outputs_.at(to_index(command->operation));
  if (output.state == OutputState::on) {
    return std::nullopt;
  }
  output.apply_event(now, OutputEvent::set_sent);
  tracker.add_command(now, *command);  // A poll may have ended an earlier one since its arrival.
  tracker.set_write_result(now, WriteResult::unanswered);
  tracker.set_coil_state(command->operation, true);
  // A trip that has waited for a responding device is accepted after its expiry, but only now.
  return OutputWrite{command->feeder, command->operation, true,
                     std::max(command->expiry, now + sample_period)};
}

void PulseController::finish_write(GridTime now, const OutputWrite& write, WriteResponse response,
                                   BreakerTracker& tracker) {
  Output& output = outputs_.at(to_index(write.operation));
  if (!write.is_on) {
    // A device whose outputs reset themselves may not support the reset.
    if (response == WriteResponse::acknowledged || response == WriteResponse::unsupported) {
      output.apply_event(now, OutputEvent::reset_completed);
      tracker.set_coil_state(write.operation, false);
    }
  } else if (response == WriteResponse::acknowledged) {
    output.apply_event(now, OutputEvent::set_acknowledged);
    tracker.set_write_result(now, WriteResult::acknowledged);
  } else if (response != WriteResponse::failed) {
    tracker.set_write_result(now, WriteResult::unsent);
  }
}

bool PulseController::is_pulse_complete(BreakerOperation operation, GridTime time) const {
  const Output& output = outputs_.at(to_index(operation));
  return output.state != OutputState::off && output.end_time <= time;
}

bool PulseController::has_recent_pulse(GridTime now) const {
  return std::ranges::any_of(outputs_, [&](const Output& output) {
    return output.state != OutputState::off && now < output.end_time + device_timeout;
  });
}

}  // namespace zomara
