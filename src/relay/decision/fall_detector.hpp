#pragma once

#include <array>

#include "common/core/process_bus.hpp"
#include "relay/decision/timing.hpp"

namespace zomara {

/// The weakest evidence of a loss, which needs no model. It suffices only to follow a notice.
class FallDetector {
 public:
  void handle_sample(const Sample& sample, double noise_hz);

  bool is_falling(GridTime sample_time) const { return sample_time - fall_time_ <= hold_time; }

  /// Whether frequency has fallen at or after `time`, for longer than a phase jump can explain.
  bool has_fallen_since(GridTime time) const { return lasting_fall_time_ >= time; }

 private:
  static constexpr Duration hold_time = 60ms;

  std::array<float, 9> history_hz_{};  ///< Oldest first.
  double lagging_hz_ = 0;
  int fall_sample_count_ = 0;
  GridTime lasting_fall_time_ = distant_past;
  GridTime fall_time_ = distant_past;
};

}  // namespace zomara
