#pragma once

#include <algorithm>
#include <array>

#include "core/process_bus.hpp"
#include "protection/timing.hpp"

namespace zomara {

/// The weakest evidence of a loss, which needs no model. It suffices only to follow a notice.
class FallDetector {
 public:
  void handle_sample(const Sample& sample, double noise_hz) {
    // A phase jump disturbs at most three samples, so it cannot raise both references.
    const double reference_hz = std::max(std::min(history_hz_[0], history_hz_[3]) - wander_hz,
                                         lagging_hz_ - slow_wander_hz);
    if (sample.frequency_hz < reference_hz - fall_sigmas * noise_hz) {
      fall_time_ = sample.time;
      lasting_fall_time_ =
          ++fall_sample_count_ >= min_lasting_sample_count ? sample.time : lasting_fall_time_;
    } else {
      fall_sample_count_ = 0;
    }
    lagging_hz_ = lagging_hz_ > 0
                      ? lagging_hz_ + lag_weight * std::clamp(sample.frequency_hz - lagging_hz_,
                                                              -max_lag_input_hz, max_lag_input_hz)
                      : sample.frequency_hz;
    std::shift_left(history_hz_.begin(), history_hz_.end(), 1);
    history_hz_.back() = static_cast<float>(sample.frequency_hz);
  }

  bool is_falling(GridTime sample_time) const { return sample_time - fall_time_ <= hold_time; }

  /// Whether frequency has fallen at or after `time`, for longer than a phase jump can explain.
  bool has_fallen_since(GridTime time) const { return lasting_fall_time_ >= time; }

 private:
  static constexpr double fall_sigmas = 3.5;
  static constexpr double wander_hz = 0.005;  ///< What load alone can cause in the history's span.
  // A small loss shows only against a mean that lags by about 2 s, and that a spike barely moves.
  static constexpr double lag_weight = 0.01;
  static constexpr double max_lag_input_hz = 0.1;
  static constexpr double slow_wander_hz = 0.008;
  static constexpr int min_lasting_sample_count = 5;
  static constexpr Duration hold_time = 60ms;

  std::array<float, 9> history_hz_{};  ///< Oldest first.
  double lagging_hz_ = 0;
  int fall_sample_count_ = 0;
  GridTime lasting_fall_time_ = distant_past;
  GridTime fall_time_ = distant_past;
};

}  // namespace zomara
