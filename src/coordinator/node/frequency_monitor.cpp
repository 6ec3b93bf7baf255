#include "coordinator/node/frequency_monitor.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include <fmt/core.h>

#include "common/core/median.hpp"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {
namespace {

/// Generators disconnect within 6% of nominal, and 50 and 60 Hz differ by 17% or more.
constexpr double max_plausible_deviation_share = 0.08;
/// Longer than a phase jump, or than the end of a collapse. A first sample counts at once.
constexpr Duration mismatch_delay = 2s;

constexpr Duration rocof_window = 500ms;

/// A step of half a percent of the load moves frequency by this share of the steady band within
/// `step_window`. A change of load that dispatch follows moves it by half as much.
constexpr double step_band_share = 0.15;
constexpr Duration step_window = 2s;
/// A line fault disturbs a minority of the samples in this time.
constexpr Duration level_window = 500ms;

bool is_valid_trace(const wire::FrequencyTrace& trace, GridTime now) {
  const int count = trace.mean_hz_size();
  for (const auto* values : {&trace.mean_hz(), &trace.min_hz(), &trace.max_hz(),
                             &trace.mean_voltage_pu(), &trace.min_voltage_pu()}) {
    if (values->size() != count ||
        !std::ranges::all_of(*values, [](float value) { return std::isfinite(value); })) {
      return false;
    }
  }
  return is_valid_timestamp(trace.first_sample_ns(), now - (count - 1) * sample_period) &&
         (trace.steady_since_ns() == 0 || is_valid_timestamp(trace.steady_since_ns(), now));
}

}  // namespace

bool FrequencyMonitor::add_trace(GridTime now, std::uint32_t concentrator,
                                 const wire::FrequencyTrace& trace) {
  if (!is_valid_trace(trace, now)) {
    return false;
  }
  SteadyMonitor& monitor = steady_monitors_.at(concentrator);
  GridTime time;
  for (int index = 0; index < trace.mean_hz_size(); ++index) {
    time = to_grid_time(trace.first_sample_ns()) + index * sample_period;
    if (trace.mean_hz(index) == 0) {
      deenergized_time_ = std::max(deenergized_time_, time);
      continue;
    }
    if (std::abs(trace.mean_hz(index) / nominal_hz_ - 1) <= max_plausible_deviation_share) {
      implausible_duration_ = 0s;
    } else if (time > GridTime(newest_sample_ * sample_period)) {
      implausible_duration_ =
          newest_sample_ == 0 ? mismatch_delay : implausible_duration_ + sample_period;
    }
    monitor.add_sample(time, trace.min_hz(index), trace.max_hz(index));
    merge_point({time.time_since_epoch() / sample_period, std::uint64_t{1} << concentrator % 64,
                 trace.mean_hz(index), trace.min_hz(index), trace.max_hz(index),
                 trace.mean_voltage_pu(index), trace.min_voltage_pu(index)});
  }
  if (trace.steady_since_ns() != 0) {
    monitor.add_witness(to_grid_time(trace.steady_since_ns()), time);
  }
  return true;
}

void FrequencyMonitor::merge_point(const Point& point) {
  first_sample_ = first_sample_ == 0 ? point.sample : first_sample_;
  if (point.sample > newest_sample_) {
    newest_sample_ = point.sample;
    fall_detector_.add_sample(GridTime(point.sample * sample_period), point.mean_hz);
  }
  Point& merged = points_[point.sample % points_.size()];
  if (point.sample > merged.sample) {
    merged = point;
  } else if (point.sample == merged.sample && (merged.sources & point.sources) == 0) {
    merged.sources |= point.sources;
    const auto source_count = static_cast<float>(std::popcount(merged.sources));
    merged.mean_hz += (point.mean_hz - merged.mean_hz) / source_count;
    merged.mean_voltage_pu += (point.mean_voltage_pu - merged.mean_voltage_pu) / source_count;
    merged.min_hz = std::min(merged.min_hz, point.min_hz);
    merged.max_hz = std::max(merged.max_hz, point.max_hz);
    merged.min_voltage_pu = std::min(merged.min_voltage_pu, point.min_voltage_pu);
  }
}

wire::FrequencyTrace FrequencyMonitor::get_trace(GridTime begin, GridTime end) const {
  constexpr float nan = std::numeric_limits<float>::quiet_NaN();
  constexpr Point missing{0, 0, nan, nan, nan, nan, nan};
  wire::FrequencyTrace trace;
  if (newest_sample_ == 0) {
    return trace;
  }
  const std::int64_t first =
      std::max({(std::max(begin, GridTime()).time_since_epoch() - 1ns) / sample_period + 1,
                first_sample_, newest_sample_ - std::ssize(points_) + 1});
  const std::int64_t last = std::min(end.time_since_epoch() / sample_period, newest_sample_);
  trace.set_first_sample_ns(std::min(first, newest_sample_ + 1) * sample_period.count());
  for (std::int64_t sample = first; sample <= last; ++sample) {
    const Point& point = get_point(sample).sample == sample ? get_point(sample) : missing;
    trace.add_mean_hz(point.mean_hz);
    trace.add_min_hz(point.min_hz);
    trace.add_max_hz(point.max_hz);
    trace.add_mean_voltage_pu(point.mean_voltage_pu);
    trace.add_min_voltage_pu(point.min_voltage_pu);
  }
  return trace;
}

double FrequencyMonitor::get_rocof_hz_per_s() const {
  const std::int64_t sample = newest_sample_ - rocof_window / sample_period;
  if (sample <= 0 || get_point(sample).sample != sample) {
    return 0;
  }
  return (get_newest_hz() - get_point(sample).mean_hz) / to_seconds(rocof_window);
}

double FrequencyMonitor::find_level_hz(GridTime end) const {
  const wire::FrequencyTrace trace = get_trace(end - level_window, end);
  std::vector<float> samples_hz(trace.mean_hz().begin(), trace.mean_hz().end());
  std::erase_if(samples_hz, [](float sample_hz) { return std::isnan(sample_hz); });
  return samples_hz.empty() ? std::nan("") : select_median<float>(samples_hz);
}

bool FrequencyMonitor::is_undisturbed(GridTime begin, GridTime end) const {
  for (GridTime time = end; time > begin; time -= level_window) {
    const double level_hz = find_level_hz(time);
    if (!(std::abs(level_hz - nominal_hz_) < steady_fall_hz_ / 2) ||
        std::abs(level_hz - find_level_hz(time - step_window)) >
            step_band_share * steady_fall_hz_) {
      return false;
    }
  }
  return true;
}

bool FrequencyMonitor::is_deenergized(GridTime now) const {
  return now - deenergized_time_ <= SteadyMonitor::max_sample_gap && !get_steady_since(now);
}

std::optional<std::string> FrequencyMonitor::describe_nominal_mismatch() const {
  if (implausible_duration_ < mismatch_delay) {
    return std::nullopt;
  }
  return fmt::format(
      "Relays measure {:.1f} Hz and nominal_hz is {:g}, so no feeder is armed. Correct nominal_hz "
      "under [system] in the deployment file.",
      get_newest_hz(), nominal_hz_);
}

std::optional<GridTime> FrequencyMonitor::get_steady_since(GridTime now) const {
  // Two concentrators serve each substation, so a gap in one trace hides nothing.
  std::optional<GridTime> earliest;
  for (const SteadyMonitor& monitor : steady_monitors_) {
    if (const std::optional<GridTime> since = monitor.get_steady_since(now)) {
      earliest = std::min(*since, earliest.value_or(*since));
    }
  }
  return earliest ? std::max(earliest, get_last_excursion()) : std::nullopt;
}

std::optional<GridTime> FrequencyMonitor::get_last_excursion() const {
  std::optional<GridTime> last;
  for (const SteadyMonitor& monitor : steady_monitors_) {
    last = std::max(last, monitor.get_last_excursion());
  }
  return last;
}

}  // namespace zomara
