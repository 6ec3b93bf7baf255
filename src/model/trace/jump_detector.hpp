#pragma once

#include <algorithm>
#include <cmath>

namespace zomara {

/// Predicts one quantity from its recent level and slope, and measures its noise.
class NoiseTracker {
 public:
  explicit NoiseTracker(double min_sigma) : min_sigma_(min_sigma) {}

  /// Returns the error of the prediction, in standard deviations.
  double add_value(double value);

  /// Takes `value` as the level, without learning from it.
  void set_level(double value) { level_ = value; }

  /// Values are rounded to multiples of `step`.
  void set_resolution(double step) { rounding_sigma_ = step / std::sqrt(12.0); }

  double get_sigma() const { return std::max({sigma_, min_sigma_, rounding_sigma_}); }

 private:
  double min_sigma_;
  double rounding_sigma_ = 0;
  double sigma_ = 0;
  double level_ = 0;
  double slope_ = 0;
  int value_count_ = 0;
};

/// Finds the samples at which frequency or voltage leaves its course.
class JumpDetector {
 public:
  /// A jump disturbs `jump_count` samples. `noise_scale` multiplies the least noise that is
  /// assumed.
  explicit JumpDetector(int jump_count, double noise_scale = 1)
      : jump_count_(jump_count), frequency_(0.0007 * noise_scale), voltage_(0.0003 * noise_scale) {}

  /// Returns whether a jump begins at this sample.
  bool add_sample(double deviation_hz, double voltage_pu);

  /// The next sample does not continue the previous one.
  void add_gap() { remaining_count_ = 1; }

  double get_frequency_sigma_hz() const { return frequency_.get_sigma(); }
  double get_voltage_sigma_pu() const { return voltage_.get_sigma(); }

 private:
  int jump_count_;
  int remaining_count_ = 1;  ///< Samples to which no prediction applies.
  double previous_sum_ = 0;
  double previous_hz_ = 0;
  /// The smallest change of frequency so far. No meter rounds to more than 10 mHz.
  double resolution_hz_ = 0.011;
  NoiseTracker frequency_;
  NoiseTracker voltage_;
};

}  // namespace zomara
