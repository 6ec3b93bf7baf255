#include "relay/decision/local_trend.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "model/trace/trace.hpp"

namespace zomara {
namespace {

/// Much longer than the few seconds in which exciters restore the voltage.
constexpr double voltage_time_constant_s = 30;

/// A phase jump disturbs at most three samples, which is a minority of these.
constexpr std::size_t level_sample_count = 7;

}  // namespace

void LocalTrend::add_sample(const Sample& sample) {
  if (mean_voltage_pu_ == 0) {
    history_hz_.fill(sample.frequency_hz);
    mean_voltage_pu_ = sample.voltage_pu;
  }
  const Duration elapsed = sample.time - std::exchange(sample_time_, sample.time);
  const double max_step_hz =
      max_rocof_hz_per_s * to_seconds(std::max<Duration>(sample_period, elapsed));
  std::shift_right(history_hz_.begin(), history_hz_.end(), 1);
  history_hz_[0] =
      std::clamp(sample.frequency_hz, history_hz_[1] - max_step_hz, history_hz_[1] + max_step_hz);
  voltage_pu_ = sample.voltage_pu;
  mean_voltage_pu_ +=
      to_seconds(sample_period) / voltage_time_constant_s * (voltage_pu_ - mean_voltage_pu_);
}

double LocalTrend::compute_fall_hz_per_s(std::size_t step_count) const {
  std::vector<double> steps_hz(step_count);
  for (std::size_t age = 0; age < step_count; ++age) {
    steps_hz[age] = history_hz_[age + 1] - history_hz_[age];
  }
  return select_middle(steps_hz) / to_seconds(sample_period);
}

double LocalTrend::compute_frequency_hz(double fall_hz_per_s) const {
  std::vector<double> levels_hz(level_sample_count);
  for (std::size_t age = 0; age < levels_hz.size(); ++age) {
    levels_hz[age] = history_hz_[age] - fall_hz_per_s * to_seconds(sample_period) * age;
  }
  return select_middle(levels_hz);
}

}  // namespace zomara
