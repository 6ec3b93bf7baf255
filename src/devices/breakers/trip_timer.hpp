#pragma once

#include <cstdint>

#include "common/core/options.hpp"
#include "common/protocol/log_limits.hpp"

namespace zomara {

/// Times the first of the recent trips since a breaker last moved. A manual shed repeats its pulse
/// for seconds, during which a crew can open a stuck breaker, so the repeats explain nothing.
///
///     idle, sent --write_sent--> sent --write_acknowledged--> acknowledged
///     acknowledged --attempt_ended, or poll_accepted after the retries--> idle
class TripTimer {
 public:
  enum class Event : std::uint8_t { write_sent, write_acknowledged, poll_accepted, attempt_ended };

  void set_breaker_times(const SystemOptions& options);
  void apply_event(GridTime now, Event event);

  /// Returns the shortest time from a write until a sample without load.
  Duration get_min_trip_time() const { return min_trip_time_; }
  /// Returns when the trip that preceded `time` must have stopped the load. `write_time` applies
  /// unless the device had been sent a trip by `time`, and acknowledged it.
  GridTime find_deadline(GridTime time, GridTime write_time) const;

 private:
  enum class Phase : std::uint8_t { idle, sent, acknowledged };

  Phase phase_ = Phase::idle;
  GridTime request_time_;
  GridTime response_time_;
  Duration min_trip_time_{};
  Duration max_trip_time_ = max_travel_time;
};

}  // namespace zomara
