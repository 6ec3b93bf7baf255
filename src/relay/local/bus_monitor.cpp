#include "relay/local/bus_monitor.hpp"

#include <numbers>
#include <utility>

namespace zomara {
namespace {

/// A voltage that rises this far in one jump was held down by a fault.
constexpr double min_clearing_pu = 0.03;

/// A sample inside the steady band cancels this many below it.
constexpr int steady_sample_weight = 4;

}  // namespace

void BusMonitor::add_sample(SampleIndex index, double deviation_hz, double voltage_pu) {
  if (index - get_now() > ShedSchedule::max_fault_count) {
    detector_.add_gap();
  }
  if (voltage_pu - trace_.get_point(index - schedule_.jump_count).voltage_pu > min_clearing_pu) {
    clearing_index_ = index;
  }
  frequency_sigma_hz_ = detector_.get_frequency_sigma_hz();
  voltage_sigma_pu_ = detector_.get_voltage_sigma_pu();
  const bool is_jump = detector_.add_sample(deviation_hz, voltage_pu);
  trace_.add_point(index,
                   {static_cast<float>(deviation_hz), static_cast<float>(voltage_pu), is_jump});
  low_count_ = deviation_hz < -schedule_.low_fall_hz
                   ? low_count_ + 1
                   : std::max(0, low_count_ - steady_sample_weight);
}

double BusMonitor::find_level_hz(SampleIndex last) const {
  return trace_
      .find_median(&TracePoint::deviation_hz, last - SampleIndex{2} * schedule_.jump_count, last)
      .value_or(std::nan(""));
}

double BusMonitor::measure_imbalance_mw(const SwingModel& model, SampleIndex first,
                                        SampleIndex last) const {
  const std::vector<float> responses_mw = model.replay_governors(trace_);
  // A level is `jump_count` samples old.
  const SampleIndex oldest = trace_.get_oldest_index() + schedule_.jump_count;
  double sum_mw = 0;
  double total_weight = 0;
  double previous_hz = std::nan("");
  for (SampleIndex index = std::max(first, oldest); index <= last; ++index) {
    const double level_hz = find_level_hz(index);
    const double fall_hz = std::exchange(previous_hz, level_hz) - level_hz;
    if (!std::isnan(fall_hz)) {
      const double weight = std::sin(std::numbers::pi * static_cast<double>(index - first) /
                                     static_cast<double>(last - first + 1));
      sum_mw += weight * (model.get_inertia(index) * fall_hz / to_seconds(sample_period) +
                          responses_mw[index - oldest] -
                          model.get_load_mw() * level_hz / model.get_nominal_hz());
      total_weight += weight;
    }
  }
  return total_weight > 0 ? sum_mw / total_weight : 0;
}

}  // namespace zomara
