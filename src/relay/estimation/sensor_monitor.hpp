#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/core/options.hpp"

namespace zomara {

enum class SensorHealth : std::uint8_t { healthy, stuck, drifting, wild };

/// Measures white noise by the median second difference of a block, which ignores steps and ramps.
class NoiseMeter {
 public:
  static constexpr int block_size = 25;

  /// `slope_decay` is the share of the signal's first difference that remains one sample later.
  explicit NoiseMeter(double slope_decay) : slope_decay_(slope_decay) {}

  /// Returns the standard deviation at the end of each block.
  std::optional<double> add_sample(double value);

 private:
  double slope_decay_;
  double previous_value_ = 0;
  double previous_difference_ = 0;
  std::array<float, block_size> residuals_{};
  int residual_count_ = 0;
};

/// Measures the noise of frequency and voltage, and judges the frequency sensor.
class SensorMonitor {
 public:
  explicit SensorMonitor(const SystemOptions& options);

  /// `is_in_incident` holds the noise estimates, because shed load looks like noise.
  void add_sample(double frequency_hz, double voltage_pu, bool is_in_incident);

  /// A sample that is not finite or that no energized grid can produce.
  void add_invalid_sample();

  /// A disturbance of the voltage shows that a frequency excursion is not the sensor's drift.
  void record_voltage_step() { samples_since_voltage_step_ = 0; }

  SensorHealth get_health() const;
  bool has_noise_estimate() const { return block_count_ > 0; }

  double get_frequency_noise_hz() const { return frequency_noise_hz_; }

  /// Each is the noise raised by twice its standard error, and at least a floor.
  double get_voltage_noise_bound_pu() const { return voltage_noise_bound_pu_; }
  double get_frequency_noise_bound_hz() const { return frequency_noise_bound_hz_; }

 private:
  void add_block(double frequency_sigma_hz, double voltage_sigma_pu);

  double steady_minimum_hz_;
  double steady_maximum_hz_;
  NoiseMeter frequency_meter_;
  NoiseMeter voltage_meter_;
  double frequency_noise_hz_ = 0;
  double frequency_noise_bound_hz_ = 0.004;  ///< The value until the first block is complete.
  double voltage_noise_pu_ = 0;
  double voltage_noise_bound_pu_ = 0.001;
  double previous_block_noise_pu_ = 1;
  double previous_frequency_hz_ = 0;
  int block_count_ = 0;
  int wild_block_count_ = 0;
  std::int64_t repeat_count_ = 0;
  std::int64_t unexplained_sample_count_ = 0;
  std::int64_t samples_since_voltage_step_;
};

}  // namespace zomara
