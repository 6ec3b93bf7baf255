#include "relay/estimation/sensor_monitor.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "relay/estimation/step_law.hpp"

namespace zomara {
namespace {

constexpr double min_noise_hz = 0.0004;
constexpr double min_noise_pu = 3e-7;  // The process bus carries voltage as a float.
constexpr double wild_noise_hz = 0.015;
constexpr int wild_block_limit = 3;  // Rounds of shed load can fill most of two blocks with spikes.
constexpr int averaged_block_count = 20;
constexpr int stuck_repeat_count = 10;
constexpr std::int64_t drift_sample_count = 1s / sample_period;
constexpr std::int64_t explained_sample_count = 30s / sample_period;

/// A running mean that restarts at a block too far from it to be chance.
double blend_noise(double mean, double block_value, int block_count) {
  constexpr double max_ratio = 4;
  const bool has_changed =
      block_value > max_ratio * mean || block_value < mean / max_ratio / max_ratio;
  return has_changed ? block_value : std::lerp(mean, block_value, 1.0 / block_count);
}

}  // namespace

std::optional<double> NoiseMeter::add_sample(double value) {
  // The second difference has variance 6, and the median of its magnitude is 0.6745 sigma.
  constexpr double median_per_sigma = 0.6745 * 2.4495;
  const double difference = value - std::exchange(previous_value_, value);
  residuals_[residual_count_++] = static_cast<float>(
      std::abs(difference - slope_decay_ * std::exchange(previous_difference_, difference)));
  if (residual_count_ < block_size) {
    return std::nullopt;
  }
  residual_count_ = 0;
  const auto median = residuals_.begin() + block_size / 2;
  std::ranges::nth_element(residuals_, median);
  return *median / median_per_sigma;
}

SensorMonitor::SensorMonitor(const SystemOptions& options)
    : steady_minimum_hz_(options.steady_minimum_hz),
      steady_maximum_hz_(options.steady_maximum_hz),
      frequency_meter_(1),
      voltage_meter_(StepLaw::dip_decay),
      samples_since_voltage_step_(explained_sample_count) {}

void SensorMonitor::add_sample(double frequency_hz, double voltage_pu, bool is_in_incident) {
  const bool is_repeat = frequency_hz == std::exchange(previous_frequency_hz_, frequency_hz);
  repeat_count_ = is_repeat ? repeat_count_ + 1 : 0;
  const bool is_steady = frequency_hz >= steady_minimum_hz_ && frequency_hz <= steady_maximum_hz_;
  const bool is_explained = ++samples_since_voltage_step_ < explained_sample_count;
  unexplained_sample_count_ = is_steady || is_explained ? 0 : unexplained_sample_count_ + 1;

  if (repeat_count_ >= stuck_repeat_count) {
    return;
  }
  const std::optional<double> frequency_sigma_hz = frequency_meter_.add_sample(frequency_hz);
  const std::optional<double> voltage_sigma_pu = voltage_meter_.add_sample(voltage_pu);
  if (!frequency_sigma_hz || !voltage_sigma_pu) {
    return;
  }
  const bool is_wild = *frequency_sigma_hz > wild_noise_hz;
  wild_block_count_ = is_wild ? std::min(wild_block_count_ + 1, wild_block_limit) : 0;
  if (!is_in_incident) {
    add_block(*frequency_sigma_hz, *voltage_sigma_pu);
  }
}

void SensorMonitor::add_invalid_sample() { wild_block_count_ = wild_block_limit; }

void SensorMonitor::add_block(double frequency_sigma_hz, double voltage_sigma_pu) {
  constexpr double block_relative_error = 0.3;
  block_count_ = std::min(block_count_ + 1, averaged_block_count);
  frequency_noise_hz_ = blend_noise(frequency_noise_hz_, frequency_sigma_hz, block_count_);
  // Steps of shed load can fill most of one block, but not of two.
  const double previous_pu = std::exchange(previous_block_noise_pu_, voltage_sigma_pu);
  voltage_noise_pu_ =
      blend_noise(voltage_noise_pu_, std::min(voltage_sigma_pu, 2 * previous_pu), block_count_);
  const double margin = 1 / (1 - 2 * block_relative_error / std::sqrt(block_count_));
  frequency_noise_bound_hz_ = std::max(margin * frequency_noise_hz_, min_noise_hz);
  voltage_noise_bound_pu_ = std::max(margin * voltage_noise_pu_, min_noise_pu);
}

SensorHealth SensorMonitor::get_health() const {
  if (wild_block_count_ >= wild_block_limit) {
    return SensorHealth::wild;
  }
  if (repeat_count_ >= stuck_repeat_count) {
    return SensorHealth::stuck;
  }
  return unexplained_sample_count_ >= drift_sample_count ? SensorHealth::drifting
                                                         : SensorHealth::healthy;
}

}  // namespace zomara
