#include "devices/breakers/breaker_evidence.hpp"

#include "devices/breakers/breaker_timing.hpp"

namespace zomara {

std::optional<GridTime> BreakerEvidence::find_interruption_time() const {
  const std::optional<GridTime> time = load.get_interruption_time();
  const bool is_explained = time && command.explains_opening(*time);
  const Duration contact_delay = is_explained ? max_contact_delay : device_timeout;
  return time > polls.get_request_time() - contact_delay ? time : std::nullopt;
}

bool BreakerEvidence::has_trip_interrupted_load() const {
  const std::optional<GridTime> time = find_interruption_time();
  return time && command.explains_opening(*time);
}

}  // namespace zomara
