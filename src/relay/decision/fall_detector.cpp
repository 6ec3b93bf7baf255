#include "relay/decision/fall_detector.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr double fall_sigmas = 3.5;
constexpr double wander_hz = 0.005;  ///< What load alone can cause in the history's span.
// A small loss shows only against a mean that lags by about 2 s, and that a spike barely moves.
constexpr double lag_weight = 0.01;
constexpr double max_lag_input_hz = 0.1;
constexpr double slow_wander_hz = 0.008;
constexpr int min_lasting_sample_count = 5;

}  // namespace

void FallDetector::handle_sample(const Sample& sample, double noise_hz) {
  // A phase jump disturbs at most three samples, so it cannot raise both references.
  const double reference_hz =
      std::max(std::min(history_hz_[0], history_hz_[3]) - wander_hz, lagging_hz_ - slow_wander_hz);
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

}  // namespace zomara
