#include "devices/breakers/trip_timer.hpp"

#include "common/core/frame_timing.hpp"

namespace zomara {
namespace {

/// It outlasts the attempts of one step of a manual shed.
constexpr Duration max_retry_time = 10s;
/// A breaker that takes this many times its setting has not operated on the command.
constexpr double breaker_time_margin = 1.5;

}  // namespace

void TripTimer::set_breaker_times(const SystemOptions& options) {
  min_trip_time_ = from_seconds(options.min_breaker_time_s / breaker_time_margin);
  max_trip_time_ = from_seconds(breaker_time_margin * options.max_breaker_time_s +
                                options.measurement_window_cycles / options.nominal_hz) +
                   get_interpolation_delay(options.frames_per_s);
}

void TripTimer::apply_event(GridTime now, Event event) {
  if (phase_ == Phase::acknowledged) {
    if (event == Event::attempt_ended ||
        (event == Event::poll_accepted && now - response_time_ > max_retry_time)) {
      phase_ = Phase::idle;
    }
  } else if (event == Event::write_sent) {
    phase_ = Phase::sent;
    request_time_ = now;
  } else if (event == Event::write_acknowledged && phase_ == Phase::sent) {
    phase_ = Phase::acknowledged;
    response_time_ = now;
  }
}

GridTime TripTimer::find_deadline(GridTime time, GridTime write_time) const {
  // A device can execute a write at its arrival, or as late as its response.
  const bool is_timed = phase_ == Phase::acknowledged && time >= request_time_;
  return (is_timed ? response_time_ : write_time) + max_trip_time_;
}

}  // namespace zomara
