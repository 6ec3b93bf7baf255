#include "devices/breakers/close_lockout.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// Close commands with shorter intervals repeat one order.
constexpr Duration close_lockout_time = 2s;
/// Without a counter, a breaker that reads open after a pulse may have closed onto a fault. This
/// outlasts the retries of a restore.
constexpr Duration uncounted_lockout_time = std::chrono::minutes(10);

}  // namespace

CloseLockout::CloseLockout(GridTime saved_pulse_time)
    : phase_(saved_pulse_time == GridTime() ? Phase::released : Phase::acknowledged),
      pulse_time_(saved_pulse_time) {}

void CloseLockout::apply_event(GridTime time, Event event) {
  switch (event) {
    case Event::write_sent:
    case Event::write_acknowledged:
      phase_ = event == Event::write_sent ? Phase::unanswered : Phase::acknowledged;
      pulse_time_ = std::max(pulse_time_, time);
      end_time_ = time + close_lockout_time;
      break;
    case Event::command_repeated:
      // After an unanswered write, an unchanged counter will show that the request was lost.
      end_time_ = phase_ == Phase::acknowledged ? time + close_lockout_time : end_time_;
      break;
    case Event::write_refused:
    case Event::breaker_moved:
      *this = CloseLockout(GridTime());
      break;
  }
}

bool CloseLockout::is_locked(GridTime now, bool has_counter) const {
  return has_unresolved_pulse() &&
         (now < end_time_ || (!has_counter && now < pulse_time_ + uncounted_lockout_time));
}

}  // namespace zomara
