#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "common/core/time.hpp"

namespace zomara {

/// Jobs that read every feeder of a shard, as their sample in each 100 ms. The fleet's summary
/// takes the first two.
enum class ShardJob : std::uint8_t { sensors = 2, trace = 3, bus_summary = 4 };

/// On a large grid each job takes up to a millisecond or two, for which no report or round is
/// forwarded. So each has a sample of its own.
constexpr Duration get_job_phase(ShardJob job, std::size_t feeder_count) {
  constexpr std::size_t min_feeder_count = 5'000;
  return feeder_count < min_feeder_count ? Duration() : static_cast<int>(job) * sample_period;
}

/// Fires once in each interval of the sample clock, so all concentrators agree on the phase.
class IntervalTimer {
 public:
  explicit IntervalTimer(Duration period, Duration phase = {}) : period_(period), phase_(phase) {}

  /// Returns true for the first call in each interval.
  bool poll_expiry(GridTime now) {
    const std::int64_t index = (now.time_since_epoch() - phase_) / period_;
    return std::exchange(interval_index_, index) != index;
  }

  std::int64_t get_interval_index() const { return interval_index_; }

 private:
  Duration period_;
  Duration phase_;
  std::int64_t interval_index_ = -1;
};

}  // namespace zomara
