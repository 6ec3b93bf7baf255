#pragma once

#include <cstdint>

#include "common/core/time.hpp"

namespace zomara {

/// Keeps a host with few cores out of saturation. Waking and sending cost more than a sample's
/// arithmetic, so relays work in batches while the host lags. Only if that is not enough do they
/// report less often. See journal/two-core-cluster.md.
class OverloadControl {
 public:
  static constexpr Duration batching_lag = 4ms;
  static constexpr Duration batching_duration = 1s;
  static constexpr std::int64_t batch_size = 4;

  static constexpr Duration throttling_lag = 30ms;
  static constexpr Duration throttling_duration = 300ms;
  /// Odd, so that the remaining reports still alternate between concentrators.
  static constexpr std::int64_t samples_per_throttled_report = 5;

  /// Relays with consecutive values of `phase` take their turns at different samples.
  explicit OverloadControl(std::uint32_t phase) : phase_(phase) {}

  /// `host_lag` is the mean time that the host's relays have lately waited for a core.
  void record_lag(GridTime now, Duration host_lag) {
    if (host_lag > batching_lag) {
      batching_until_ = now + batching_duration;
    }
    if (host_lag > throttling_lag) {
      throttling_until_ = now + throttling_duration;
    }
  }

  bool should_report(GridTime sample_time) const {
    return sample_time >= throttling_until_ ||
           get_turn_index(sample_time) % samples_per_throttled_report == 0;
  }

  /// The last sample of the batch that holds `sample_time`: that sample itself, if not batching.
  GridTime get_batch_end(GridTime sample_time) const {
    if (sample_time >= batching_until_) {
      return sample_time;
    }
    return sample_time +
           (batch_size - 1 - get_turn_index(sample_time) % batch_size) * sample_period;
  }

 private:
  std::int64_t get_turn_index(GridTime sample_time) const {
    return sample_time.time_since_epoch() / sample_period + phase_;
  }

  std::uint32_t phase_;
  GridTime batching_until_;
  GridTime throttling_until_;
};

}  // namespace zomara
