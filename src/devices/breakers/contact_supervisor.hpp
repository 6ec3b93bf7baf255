#pragma once

#include "devices/breakers/counter_follower.hpp"
#include "devices/breakers/load_cycle_detector.hpp"

namespace zomara {

/// Holds back an open contact that the load or the counter contradicts. Each poll sets the state.
class ContactSupervisor {
 public:
  enum class State : std::uint8_t {
    trusted,
    awaiting_load,     ///< Nothing supports the opening, and the feeder may still carry load.
    awaiting_counter,  ///< Nothing supports it, and the counter may yet.
    failed,            ///< Load has flowed while the contact read open.
  };

  /// `evidence` does not include `poll`.
  void apply_poll(const Poll& poll, const BreakerEvidence& evidence, const CounterFollower& counter,
                  const LoadCycleDetector& cycles);

  bool is_trusted() const { return state_ == State::trusted; }
  /// Returns when the reading of `now` was first read.
  GridTime get_first_read_time(GridTime now) const { return is_trusted() ? now : first_read_time_; }

 private:
  State select_state(const Poll& poll, const BreakerEvidence& evidence,
                     const CounterFollower& counter, const LoadCycleDetector& cycles) const;

  State state_ = State::trusted;
  GridTime first_read_time_;
};

}  // namespace zomara
