#include "devices/breakers/bus_status.hpp"

#include "common/bus/frame.hpp"

namespace zomara {

std::uint32_t pack_breaker_status(const BreakerTracker& tracker, GridTime sample_time,
                                  GridTime now) {
  const BreakerStatus status = tracker.get_status(sample_time, now);
  const CounterRecord record = tracker.get_record();
  return pack_breaker(status.state) | (status.is_saved ? 0 : unsaved_counter_flag) |
         (status.is_known ? 0 : unknown_breaker_flag) |
         (record.is_opening_explained ? 0 : unexplained_opening_flag) |
         (tracker.is_opening_timed() ? 0 : untimed_opening_flag) |
         (tracker.is_interrupted() ? interrupted_breaker_flag : 0) |
         (record.is_unobserved ? unobserved_breaker_flag : 0);
}

void inherit_breaker_status(BreakerTracker& tracker, GridTime sample_time, std::uint32_t bits) {
  const bool is_known = (bits & unknown_breaker_flag) == 0;
  const bool is_saved = (bits & unsaved_counter_flag) == 0;
  tracker.inherit_observation(sample_time, is_known, (bits & unobserved_breaker_flag) != 0);
  if (!tracker.is_confirmed() && (is_saved || is_known)) {
    tracker.confirm_state(unpack_breaker(bits), is_saved);
  }
}

}  // namespace zomara
