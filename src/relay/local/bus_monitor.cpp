#include "relay/local/bus_monitor.hpp"

#include <numbers>
#include <utility>

namespace zomara {
namespace {

/// A voltage that rises this far in one jump was held down by a fault.
constexpr double min_clearing_pu = 0.03;

/// A lower voltage is a failed input or a dead bus, and not a line fault.
constexpr double dead_input_pu = 0.02;

// The second differences of a jump exceed those of local switching and of any swing. They also
// exceed 5 of their own standard deviations, which is this many of a sample's.
constexpr double min_jump_hz = 0.05;
constexpr double min_jump_pu = 0.012;
constexpr double jump_sigma_count = 12;

/// A shed of 1% of the load causes about this pulse of frequency.
constexpr double min_shed_pulse_hz = 0.015;

/// The second difference of levels this far apart is about the amplitude of a swing near 1 Hz.
constexpr int swing_lag_count = count_samples(200ms);

/// The noisiest sensor imitates a swing of a third of this.
constexpr double min_swing_hz = 0.01;

/// A sample inside the steady band cancels this many below it.
constexpr int steady_sample_weight = 4;

}  // namespace

void BusMonitor::add_sample(SampleIndex index, double deviation_hz, double voltage_pu,
                            double load_mw) {
  if (index - std::exchange(valid_index_, index) > ShedSchedule::max_fault_count) {
    detector_.add_gap();
  }
  detect_pause(index);
  trace_.prefetch_points(index - SampleIndex{2} * schedule_.jump_count, index + 1);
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
  trace_.add_point(index, {static_cast<float>(deviation_hz), static_cast<float>(voltage_pu),
                           is_jump, static_cast<float>(load_mw)});
  track_disturbance();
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
  track_disturbance();
}

void BusMonitor::track_disturbance() {
  const SampleIndex now = get_now();
  const double jump_hz = std::max(min_jump_hz, jump_sigma_count * frequency_sigma_hz_);
  const double jump_pu = std::max(min_jump_pu, jump_sigma_count * voltage_sigma_pu_);
  const auto is_smooth = [&](float TracePoint::*member, double limit) {
    return std::abs(trace_.get_point(now).*member - 2 * trace_.get_point(now - 1).*member +
                    trace_.get_point(now - 2).*member) < limit;
  };
  if (is_smooth(&TracePoint::deviation_hz, jump_hz) &&
      is_smooth(&TracePoint::voltage_pu, jump_pu)) {
    return;
  }
  const bool is_first = now - std::exchange(abrupt_index_, now) > schedule_.jump_count;
  const SampleIndex age = now - disturbance_.onset_index;
  if (age > ShedSchedule::standalone_count) {
    disturbance_ = {now, now, now};
  } else if (is_first && age > ShedSchedule::max_fault_count) {
    if (!(measure_kink(&TracePoint::deviation_hz, now - 1, now) > -jump_hz &&
          measure_kink(&TracePoint::voltage_pu, now - 1, now) > -jump_pu)) {
      disturbance_.onset_index = disturbance_.clear_index = now;
    }
  } else if (is_first || now - disturbance_.clear_index <= schedule_.jump_count + 1) {
    disturbance_.clear_index = get_smooth_index();
  }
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

double BusMonitor::measure_swing_hz(SampleIndex first, SampleIndex last) const {
  double sum = 0;
  int count = 0;
  for (SampleIndex index = first + swing_lag_count; index + swing_lag_count <= last;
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

double BusMonitor::find_level(float TracePoint::*member, SampleIndex last) const {
  return trace_.find_median(member, last - SampleIndex{2} * schedule_.jump_count, last)
      .value_or(std::nan(""));
}

ValueRange BusMonitor::find_level_range(float TracePoint::*member, SampleIndex first,
                                        SampleIndex last) const {
  ValueRange range{std::nan(""), std::nan("")};
  for (SampleIndex index = last; index >= first; index -= schedule_.jump_count) {
    const double level = find_level(member, index);
    range = {std::fmin(range.low, level), std::fmax(range.high, level)};
  }
  return std::isnan(range.low) ? ValueRange() : range;
}

bool BusMonitor::was_swinging_before(SampleIndex onset) const {
  return measure_swing_hz(onset - count_samples(1s), onset - schedule_.jump_count) > min_swing_hz;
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
