#pragma once

#include <cstdint>

#include "common/core/time.hpp"

namespace zomara {

/// Keeps a host with few cores out of saturation. Waking costs more than a sample's arithmetic, so
/// relays that no shed can reach read their samples in batches while the host lags. See
/// journal/two-core-cluster.md.
class OverloadControl {
 public:
  static constexpr Duration batching_lag = 4ms;
  static constexpr Duration batching_duration = 1s;
  static constexpr std::int64_t batch_size = 4;

  /// Relays with consecutive values of `phase` take their turns at different samples.
  explicit OverloadControl(std::uint32_t phase) : phase_(phase) {}

  /// `host_lag` is the mean time that the host's relays have lately waited for a core.
  void record_lag(GridTime now, Duration host_lag) {
    if (host_lag > batching_lag) {
      batching_until_ = now + batching_duration;
    }
  }

  /// The last sample of the batch that holds `sample_time`: that sample itself, if not batching.
  /// With `may_defer_sample`, a batch has two samples even if the host does not lag.
  GridTime get_batch_end(GridTime sample_time, bool is_urgent, bool may_defer_sample) const {
    const std::int64_t size = !is_urgent && sample_time < batching_until_ ? batch_size
                              : may_defer_sample                          ? 2
                                                                          : 1;
    return sample_time + (size - 1 - get_turn_index(sample_time) % size) * sample_period;
  }

 private:
  std::int64_t get_turn_index(GridTime sample_time) const {
    return sample_time.time_since_epoch() / sample_period + phase_;
  }

  std::uint32_t phase_;
  GridTime batching_until_;
};

}  // namespace zomara
