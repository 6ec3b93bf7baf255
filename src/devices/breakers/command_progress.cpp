#include "devices/breakers/command_progress.hpp"

#include <algorithm>

#include "common/protocol/log_limits.hpp"
#include "devices/breakers/state_machine.hpp"
#include "devices/points/device_fault.hpp"

namespace zomara {
namespace {

/// The longest from a relay's command until its expiry.
constexpr Duration max_command_lifetime = 100ms;
/// From a write without a response until its effect.
constexpr Duration max_unanswered_effect_delay = response_timeout + max_travel_time;

}  // namespace

void CommandProgress::apply_event(GridTime now, const Event& event) {
  const EventHandlers handlers{
      [&](const CommandReceived& received) {
        if (is_idle()) {
          phase_ = Queued{};
          arrival_time_ = now;
          window_ = {};
        }
        if (std::holds_alternative<Queued>(phase_)) {
          command_ = received.command;
        }
      },
      [&](const CommandInherited& inherited) {
        phase_ = InFlight{};
        command_ = inherited.command;
        arrival_time_ = now;
        window_ = {command_.expiry - max_command_lifetime,
                   std::min(now, command_.expiry) + max_unanswered_effect_delay};
      },
      [&](const WriteSent& write) {
        phase_ = InFlight{};
        if (now <= window_.last_time) {
          window_.last_time = now + max_unanswered_effect_delay;
        } else if (write.was_breaker_closed) {
          window_ = {now, now + max_unanswered_effect_delay};
        }
      },
      [&](const WriteAcknowledged& /*write*/) {
        phase_ = Executed{now};
        window_.last_time = now <= window_.last_time ? now + max_travel_time : window_.last_time;
      },
      [&](const WriteRefused& /*write*/) {
        phase_ = Queued{};
        window_ = {};
      },
      [&](const PollAccepted& poll) {
        // A device executes its requests in order.
        if (std::holds_alternative<InFlight>(phase_)) {
          phase_ = Executed{now};
        }
        if (poll.has_moved ||
            (poll.request_time > get_deadline() && !poll.has_trip_interrupted_load)) {
          phase_ = Idle{};
        }
      }};
  if (!is_idle() || std::holds_alternative<CommandReceived>(event) ||
      std::holds_alternative<CommandInherited>(event)) {
    std::visit(handlers, event);
  }
}

GridTime CommandProgress::get_deadline() const {
  const auto* executed = std::get_if<Executed>(&phase_);
  // Contacts can be late. For a trip, the load shows that, and the shed cannot wait.
  const Duration contact_delay = has_operation(BreakerOperation::close) ? device_timeout : 0s;
  return executed != nullptr ? executed->time + max_travel_time + contact_delay : command_.expiry;
}

bool CommandProgress::explains_opening(GridTime time) const {
  return has_operation(BreakerOperation::open) && window_.first_time <= time &&
         time <= window_.last_time;
}

bool CommandProgress::invalidates_reading(GridTime request_time, GridTime sample_time) const {
  if (!has_operation(BreakerOperation::open)) {
    return !is_idle() && !std::holds_alternative<Queued>(phase_);
  }
  // The shed schedule allows for a write and a poll that each take up to one sample period.
  const auto* executed = std::get_if<Executed>(&phase_);
  return sample_time - request_time > 2 * sample_period ||
         (executed != nullptr ? executed->time : sample_time) - arrival_time_ > sample_period;
}

}  // namespace zomara
