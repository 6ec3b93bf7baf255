#pragma once

#include "common/core/random.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// A uniform distribution.
struct LatencyRange {
  Duration minimum;
  Duration maximum;

  Duration draw_latency(Random& random) const {
    return Duration(
        static_cast<std::int64_t>(random.draw_uniform(minimum.count(), maximum.count())));
  }
};

// The time that each step takes in a study. journal/virtual-time.md compares them with real runs.

/// From the sample instant until the relays have computed on it.
inline constexpr LatencyRange sample_latency{500us, 2500us};
/// How much the latency of a PMU's frames varies.
inline constexpr Duration frame_jitter = 10ms;
inline constexpr LatencyRange breaker_command_latency{50us, 2ms};
inline constexpr LatencyRange network_latency{250us, 1ms};
inline constexpr LatencyRange http_latency{500us, 2ms};
inline constexpr LatencyRange disk_sync_latency{2ms, 30ms};
inline constexpr LatencyRange process_start_latency{10ms, 100ms};
inline constexpr LatencyRange trip_fit_latency{250ms, 1s};
inline constexpr LatencyRange model_build_latency{1200ms, 2s};
/// Each way between a coordinator and the instant at which a transaction applies.
inline constexpr LatencyRange store_latency{1ms, 5ms};
inline constexpr LatencyRange store_election_latency{500ms, 900ms};
/// A restarted store member rejoins as a learner and catches up before it votes.
inline constexpr LatencyRange store_rejoin_latency{1s, 2s};

}  // namespace zomara
