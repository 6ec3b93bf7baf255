#pragma once

#include "common/core/time.hpp"

namespace zomara {

/// Earlier than every real time, and far enough from the limit that differences do not overflow.
inline constexpr GridTime distant_past = to_grid_time(-(std::int64_t{1} << 60));

/// A relay evaluates its estimate at every sample for this long after an onset, and then at the
/// slower period.
inline constexpr Duration continuous_evaluation_duration = 700ms;
inline constexpr Duration slow_evaluation_period = 100ms;

/// Relays detect one loss up to this long apart.
inline constexpr Duration onset_tolerance = 60ms;

/// A relay signals at least this often during an incident.
inline constexpr Duration signal_period = 200ms;

/// A closed relay that a cut can reach gets a status at least this often.
inline constexpr Duration status_period = 200ms;

/// A relay asks for a status that is overdue, and withdraws if it has had none for this long.
inline constexpr Duration status_timeout = 420ms;

/// No node acts on an older notice, so a relay that reconnects adds no late cut.
inline constexpr Duration notice_lifetime = 240ms;

/// Older signals, shares and statuses are dropped.
inline constexpr Duration max_signal_age = 400ms;

/// A relay opens on a status at most this long after the newest message that the status reflects.
inline constexpr Duration max_lease_duration = 140ms;

/// A relay sizes a cut on the load in a status for this long, counted in the same way.
inline constexpr Duration load_lifetime = status_period + 80ms;

/// From a trip command until the slowest breaker is open, and to the sample that shows it.
inline constexpr Duration max_breaker_time = 82ms;
inline constexpr Duration breaker_confirmation_time = 100ms;

/// A pause can fall between deciding and sending, and other relays soon replace the load.
inline constexpr Duration trip_command_lifetime = 80ms;
/// A breaker that is still closed this long after its trip command is stuck.
inline constexpr Duration opening_timeout = trip_command_lifetime + breaker_confirmation_time;

/// A concentrator repeats a change to its peers for the first time, and everything in the second.
inline constexpr Duration share_repeat_duration = 120ms;
inline constexpr Duration share_refresh_period = 160ms;

/// After a longer gap in its tables, a concentrator does not know what an open feeder carried.
inline constexpr Duration max_table_gap = 10s;

/// Signals and statuses describe openings for this long.
inline constexpr Duration opening_retention = 60s;

inline constexpr Duration max_onset_age = 24h;

constexpr GridTime floor_to_sample(GridTime time) {
  return time - time.time_since_epoch() % sample_period;
}

/// Whether a message's time is plausible at `now`. Hosts' sample clocks differ slightly.
constexpr bool is_recent(std::int64_t time_ns, GridTime now, Duration max_age) {
  return time_ns >= to_nanoseconds(now - max_age) && time_ns <= to_nanoseconds(now + 100ms);
}

}  // namespace zomara
