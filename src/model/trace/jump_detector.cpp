#include "model/trace/jump_detector.hpp"

#include <utility>

namespace zomara {
namespace {

/// Noise passes this about once an hour. A false jump costs only computation.
constexpr double jump_sigmas = 5;

// A critically damped alpha-beta filter that averages about six samples.
constexpr double level_gain = 0.3;
constexpr double slope_gain = 0.027;

/// Noise is the mean absolute error of this many samples.
constexpr int noise_sample_count = 50;

/// Until this many samples have been seen, the noise is too uncertain to judge one.
constexpr int min_noise_sample_count = 10;

/// The standard deviation of a normal distribution over its mean absolute deviation.
constexpr double sigma_per_deviation = 1.2533;

}  // namespace

double NoiseTracker::add_value(double value) {
  const double error = value - level_ - slope_;
  const double score = value_count_ < min_noise_sample_count ? 0 : error / get_sigma();
  if (std::abs(score) > jump_sigmas) {
    // Repeated jumps are noise that has risen.
    sigma_ = get_sigma() * (1 + jump_sigmas / noise_sample_count);
    return score;
  }
  value_count_ = std::min(value_count_ + 1, noise_sample_count);
  sigma_ += (sigma_per_deviation * std::abs(error) - sigma_) / value_count_;
  level_ += slope_ + level_gain * error;
  slope_ += slope_gain * error;
  return score;
}

bool JumpDetector::add_sample(double deviation_hz, double voltage_pu) {
  // A rounded reading can repeat for seconds, which hides its error from the noise tracker.
  const double change_hz = std::abs(deviation_hz - std::exchange(previous_hz_, deviation_hz));
  if (change_hz > 0 && change_hz < resolution_hz_) {
    resolution_hz_ = change_hz;
    frequency_.set_resolution(change_hz);
  }
  if (remaining_count_ > 0) {
    --remaining_count_;
    frequency_.set_level(deviation_hz);
    voltage_.set_level(voltage_pu);
    return false;
  }
  const double frequency_score = frequency_.add_value(deviation_hz);
  const double voltage_score = voltage_.add_value(voltage_pu);
  // Beside large units a loss lowers both quantities only slightly, over two samples.
  const double sum = frequency_score + voltage_score;
  const double score =
      std::max({std::abs(frequency_score), std::abs(voltage_score), -(sum + previous_sum_) / 2});
  previous_sum_ = score > jump_sigmas ? 0 : sum;
  remaining_count_ = score > jump_sigmas ? jump_count_ - 1 : 0;
  return score > jump_sigmas;
}

}  // namespace zomara
