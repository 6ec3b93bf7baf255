#pragma once

#include <cstdint>

#include "common/core/time.hpp"

namespace zomara {

/// The breaker whose relay `RELAY_ALARM_NEIGHBOUR_STOPPED` describes in a report of `sample_time`
/// from the relay of `breaker_index`. The pairs rotate, so one running relay covers its whole
/// substation in `breaker_count` - 1 samples. The only relay of a substation gets its own breaker.
constexpr std::size_t get_watched_breaker(std::size_t breaker_index, std::size_t breaker_count,
                                          GridTime sample_time) {
  const auto sample_index =
      static_cast<std::size_t>(sample_time.time_since_epoch() / sample_period);
  return breaker_count < 2
             ? breaker_index
             : (breaker_index + 1 + sample_index % (breaker_count - 1)) % breaker_count;
}

}  // namespace zomara
