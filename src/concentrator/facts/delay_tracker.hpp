#pragma once

#include <vector>

#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// Follows how long the readings of one kind of source take from their sample.
class DelayTracker {
 public:
  explicit DelayTracker(std::size_t source_count) : typical_delays_s_(source_count) {}

  /// `late_count` belongs to the reading's sample, and starts at 0.
  void add_delay(std::size_t source_index, Duration delay, std::size_t& late_count);

  /// Call it once for each frame. Both results fall unless readings confirm them.
  void decay_delays();

  /// The longest recent delay.
  Duration get_latency() const { return latency_; }

  /// How long a frame waits. It covers every source's typical delay, and nearly all recent ones.
  Duration get_wait() const { return wait_; }

 private:
  std::vector<float> typical_delays_s_;  ///< By source.
  double mean_delay_s_ = 0;
  Duration latency_{};
  Duration wait_{};
};

}  // namespace zomara
