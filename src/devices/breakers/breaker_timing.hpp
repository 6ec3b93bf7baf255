#pragma once

#include "common/core/time.hpp"

// Limits that several of a breaker's state machines assume about the equipment.

namespace zomara {

/// A device updates its counter and its contacts at different moments, so they are compared only
/// once both have been unchanged for this long.
inline constexpr Duration counter_settling_time = 500ms;
/// How late contacts can be, once the load and a trip or the counter show an opening.
inline constexpr Duration max_contact_delay = 3s;
inline constexpr Duration max_device_start_time = 10s;
/// From an opening until the gateway has a sample without its load.
inline constexpr Duration max_interruption_delay = 160ms;
/// The contacts stay closed for this long even if the breaker closes onto a fault.
inline constexpr Duration min_closed_time = 60ms;

}  // namespace zomara
