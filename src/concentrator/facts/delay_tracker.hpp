#pragma once

#include <algorithm>
#include <vector>

#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// Follows how long the readings of one kind of source take from their sample.
class DelayTracker {
 public:
  explicit DelayTracker(std::size_t source_count);

  /// `late_count` belongs to the reading's sample, and starts at 0.
  void add_delay(std::size_t source_index, Duration delay, std::size_t& late_count);

  /// Call it once for each frame. The latency and the wait fall unless readings confirm them.
  void decay_delays();

  /// The longest recent delay.
  Duration get_latency() const { return latency_; }

  /// How long a frame waits. It covers every source's typical delay, and nearly all recent ones.
  Duration get_wait() const { return wait_; }

  /// The delay that all but one in 50 readings meet in half of the samples. Stalls hardly move it.
  Duration get_usual_delay() const { return std::min(usual_delay_, latency_); }

 private:
  void update_usual_delay(Duration delay);

  std::vector<float> typical_delays_s_;  ///< By source.
  double mean_delay_s_ = 0;
  Duration latency_{};
  Duration wait_{};
  Duration usual_delay_;
  std::size_t reading_count_ = 0;  ///< Since `usual_delay_` last changed.
  std::size_t unusual_count_ = 0;  ///< Of those, the ones that exceeded it.
};

}  // namespace zomara
