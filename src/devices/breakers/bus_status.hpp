#pragma once

#include "devices/breakers/breaker_tracker.hpp"

namespace zomara {

/// Returns `Reading::breaker` for the sample of `sample_time`.
std::uint32_t pack_breaker_status(const BreakerTracker& tracker, GridTime sample_time,
                                  GridTime now);

/// Applies `bits`, which the previous gateway published for `sample_time`. Call it for the newest
/// sample first.
void inherit_breaker_status(BreakerTracker& tracker, GridTime sample_time, std::uint32_t bits);

}  // namespace zomara
