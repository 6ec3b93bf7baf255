#pragma once

#include <cstdint>

#include "core/time.hpp"

namespace zomara {

/// Keeps a host with few cores out of saturation, where the kernel would starve the relays that
/// compute most. Waking and reporting cost more than a sample's arithmetic, so a relay that woke
/// late does less of both for a while. See journal/two-core-cluster.md.
class OverloadControl {
 public:
  static constexpr Duration batching_lag = 5ms;
  static constexpr Duration batching_duration = 2s;
  static constexpr std::int64_t batch_size = 4;

  static constexpr Duration throttling_lag = 15ms;
  static constexpr Duration throttling_duration = 200ms;
  /// An odd number of samples, so that the remaining reports still alternate between concentrators.
  static constexpr Duration throttled_report_period = 5 * sample_period;

  /// Relays with consecutive values of `phase` read their batches at different samples.
  explicit OverloadControl(std::uint32_t phase) : phase_(phase) {}

  /// `lag` is how long the relay waited for a core after its sample reached the host.
  void record_wake(GridTime now, Duration lag) {
    if (lag > batching_lag) {
      batching_until_ = now + batching_duration;
    }
    if (lag > throttling_lag) {
      throttling_until_ = now + throttling_duration;
    }
  }

  bool should_yield(GridTime sample_time, bool is_urgent) const {
    return !is_urgent && sample_time < batching_until_;
  }

  /// How many samples after `sample_time` need not wake a relay that cannot trip soon.
  int get_deferred_count(GridTime sample_time, bool is_urgent) const {
    if (!should_yield(sample_time, is_urgent)) {
      return 0;
    }
    const std::int64_t sample_index = sample_time.time_since_epoch() / sample_period;
    return static_cast<int>(batch_size - 1 - (sample_index + phase_) % batch_size);
  }

  bool admit_report(GridTime sample_time) {
    if (sample_time < throttling_until_ && sample_time - admitted_time_ < throttled_report_period) {
      return false;
    }
    admitted_time_ = sample_time;
    return true;
  }

 private:
  std::uint32_t phase_;
  GridTime batching_until_;
  GridTime throttling_until_;
  GridTime admitted_time_;
};

}  // namespace zomara
