#pragma once

#include <cstdint>

#include "core/time.hpp"

namespace zomara {

/// Keeps a host with few cores out of saturation. Waking and sending cost more than a sample's
/// arithmetic, so a relay that woke late works in batches for a while. It drops no sample and no
/// report. See journal/two-core-cluster.md.
class OverloadControl {
 public:
  static constexpr Duration batching_lag = 12ms;
  static constexpr Duration batching_duration = 1s;
  static constexpr std::int64_t batch_size = 4;

  /// Relays with consecutive values of `phase` end their batches at different samples.
  explicit OverloadControl(std::uint32_t phase) : phase_(phase) {}

  /// `lag` is how long the relay waited for a core after its sample reached the host.
  void record_wake(GridTime now, Duration lag) {
    if (lag > batching_lag) {
      batching_until_ = now + batching_duration;
    }
  }

  /// The last sample of the batch that holds `sample_time`: that sample itself, if not batching.
  GridTime get_batch_end(GridTime sample_time) const {
    if (sample_time >= batching_until_) {
      return sample_time;
    }
    const std::int64_t sample_index = sample_time.time_since_epoch() / sample_period;
    return sample_time + (batch_size - 1 - (sample_index + phase_) % batch_size) * sample_period;
  }

 private:
  std::uint32_t phase_;
  GridTime batching_until_;
};

}  // namespace zomara
