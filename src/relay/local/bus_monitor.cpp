#include "relay/local/bus_monitor.hpp"

#include <numbers>
#include <utility>

namespace zomara {
namespace {

/// A voltage that rises this far in one jump was held down by a fault.
constexpr double min_clearing_pu = 0.03;

/// A lower voltage is a failed input or a dead bus, and not a line fault.
constexpr double dead_input_pu = 0.02;

/// Most buses see a larger step of voltage in the smallest promised trip, and none in switching.
constexpr double min_loss_step_pu = 0.015;

/// A shed of 1% of the load causes about this pulse of frequency.
constexpr double min_shed_pulse_hz = 0.015;

/// The second difference of levels this far apart is about the amplitude of a swing near 1 Hz.
constexpr int swing_lag_count = count_samples(200ms);

/// Load follows voltage with an exponent near 1, and one bus's change shows this share of it.
constexpr double relief_exponent = 0.75;

/// A sample inside the steady band cancels this many below it.
constexpr int steady_sample_weight = 4;

}  // namespace

void BusMonitor::add_sample(SampleIndex index, double deviation_hz, double voltage_pu) {
  if (index - std::exchange(valid_index_, index) > ShedSchedule::max_fault_count) {
    detector_.add_gap();
  }
  detect_pause(index);
  const TracePoint& earlier = trace_.get_point(index - schedule_.jump_count);
  const TracePoint& earliest = trace_.get_point(index - SampleIndex{2} * schedule_.jump_count);
  const double rise_pu = voltage_pu - earlier.voltage_pu;
  // Exciters can raise it as fast, but not abruptly.
  if (earlier.is_valid() && rise_pu > min_clearing_pu &&
      (!earliest.is_valid() || rise_pu > 2 * (earlier.voltage_pu - earliest.voltage_pu))) {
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

void BusMonitor::add_blocked_sample(SampleIndex index, double voltage_pu) {
  detect_pause(index);
  if (voltage_pu > dead_input_pu && voltage_pu < undervoltage_pu_) {
    clearing_index_ = index;
  }
  trace_.add_point(index, {});
}

void BusMonitor::detect_pause(SampleIndex index) {
  if (index - get_now() > schedule_.get_settling_count()) {
    resumption_index_ = index;
  }
}

SampleIndex BusMonitor::find_fall_start(SampleIndex oldest, double margin_hz) const {
  double peak_hz = get_level_hz();
  SampleIndex start = get_now();
  for (SampleIndex index = oldest; index < get_now(); ++index) {
    const double level_hz = find_level_hz(index);
    peak_hz = std::fmax(peak_hz, level_hz);
    start = level_hz > peak_hz - margin_hz ? index : start;
  }
  return start;
}

double BusMonitor::measure_kink(float TracePoint::*member, SampleIndex index,
                                SampleIndex last) const {
  // A jump can begin one sample before it is detected.
  const SampleIndex before = index - 2;
  const int count = schedule_.jump_count + 1;
  const double value = trace_.get_point(before).*member;
  const double slope = (value - trace_.get_point(before - count).*member) / count;
  return trace_.get_point(last).*member - value - slope * static_cast<double>(last - before);
}

std::optional<SampleIndex> BusMonitor::find_loss_jump(SampleIndex oldest) const {
  for (SampleIndex index = oldest, last = oldest + schedule_.jump_count - 1; last <= get_now();
       ++index, ++last) {
    if (trace_.get_point(index).is_jump &&
        trace_.get_point(index - 2).voltage_pu - trace_.get_point(last).voltage_pu >
            min_loss_step_pu &&
        measure_kink(&TracePoint::voltage_pu, index, last) < -min_loss_step_pu) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<SampleIndex> BusMonitor::find_shed_jump(SampleIndex oldest) const {
  for (SampleIndex index = oldest; index <= get_now(); ++index) {
    const SampleIndex end = std::min(get_now() + 1, index + schedule_.jump_count);
    if (!trace_.get_point(index).is_jump ||
        measure_kink(&TracePoint::voltage_pu, index, end - 1) <= 0) {
      continue;
    }
    for (SampleIndex last = index; last < end; ++last) {
      if (measure_kink(&TracePoint::deviation_hz, index, last) > min_shed_pulse_hz) {
        return index;
      }
    }
  }
  return std::nullopt;
}

double BusMonitor::measure_relief_mw(const SwingModel& model, SampleIndex onset, SampleIndex first,
                                     SampleIndex last) const {
  const auto voltage_pu = trace_.find_median(&TracePoint::voltage_pu, first, last);
  const auto earlier_pu = trace_.find_median(
      &TracePoint::voltage_pu, onset - ShedSchedule::max_fault_count, onset - schedule_.jump_count);
  return voltage_pu && earlier_pu
             ? relief_exponent * model.get_load_mw() * (1 - *voltage_pu / *earlier_pu)
             : 0;
}

double BusMonitor::measure_swing_hz(SampleIndex first) const {
  double sum = 0;
  int count = 0;
  for (SampleIndex index = first + swing_lag_count; index + swing_lag_count <= get_now();
       index += schedule_.jump_count) {
    const double hz = find_level_hz(index - swing_lag_count) - 2 * find_level_hz(index) +
                      find_level_hz(index + swing_lag_count);
    if (!std::isnan(hz)) {
      sum += hz * hz;
      ++count;
    }
  }
  return std::sqrt(sum / std::max(count, 1));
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
