#pragma once

#include <vector>

#include "model/signatures/shed_schedule.hpp"

namespace zomara {

enum class StepChannel : std::uint8_t { frequency, voltage };

/// One half of a `StepResponse`, interpolated to every sample.
class StepCurve {
 public:
  static constexpr int max_factor_count = 8;

  /// Values are for each MW of the step.
  struct Point {
    float mean = 0;
    float size_gain = 0;  ///< The loading of the first factor, which the size determines.
    float variance = 0;   ///< Of what the factors omit, and of a sample's error in the step's time.
    std::array<float, max_factor_count> loadings{};

    float predict_value(float size_factor) const { return mean + size_factor * size_gain; }
  };

  /// Keeps `kept_count` random factors. The phasor filter delays by `delay_count` samples.
  /// `rocof_ratio` multiplies the response of frequency.
  StepCurve(const Signature& signature, int kept_count, int delay_count, double rocof_ratio);

  /// `age` is 0 at the first sample after the step. The point is all zeros before that.
  const Point& get_point(SampleIndex age, StepChannel channel) const {
    const SampleIndex index = std::clamp<SampleIndex>(age - delay_count_ + 1, 0, length);
    return points_[2 * index + static_cast<int>(channel)];
  }

 private:
  /// The last interval is extrapolated for as long again, twice.
  static constexpr int length =
      3 * get_step_age(signature_length - 1) - 2 * get_step_age(signature_length - 2);

  int delay_count_;
  std::vector<Point> points_;
};

}  // namespace zomara
