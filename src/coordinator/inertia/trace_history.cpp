#include "coordinator/inertia/trace_history.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

constexpr int steady_sample_count = 25;
constexpr double steady_tolerance_hz = 0.01;
constexpr double steady_tolerance_pu = 0.003;
constexpr int max_missing_sample_count = trip_sample_count / 5;

}  // namespace

void TraceHistory::add_trace(const wire::FrequencyTrace& trace) {
  const int count =
      std::min({trace.mean_hz_size(), trace.mean_voltage_pu_size(), trace.load_ratio_size()});
  for (int index = 0; index < count; ++index) {
    const Point point{Duration(trace.first_sample_ns()) / sample_period + index,
                      trace.mean_hz(index), trace.mean_voltage_pu(index), trace.load_ratio(index)};
    if (std::isfinite(point.frequency_hz + point.voltage_pu + point.load_ratio)) {
      points_[point.sample % points_.size()] = point;
    }
  }
}

std::optional<std::int64_t> TraceHistory::find_onset(std::int64_t first, std::int64_t last) const {
  const auto get_fall_hz = [&](std::int64_t sample) {
    const Point* before = find_point(sample - 1);
    const Point* after = find_point(sample);
    return before != nullptr && after != nullptr ? before->frequency_hz - after->frequency_hz : 0;
  };
  first = std::max(first, last - std::ssize(points_));
  float steepest_hz = 0;
  for (std::int64_t sample = first; sample <= last; ++sample) {
    steepest_hz = std::max(steepest_hz, get_fall_hz(sample));
  }
  // The end of the shed load's phase spike can be as steep as the trip, but it comes later.
  for (std::int64_t sample = first; sample <= last; ++sample) {
    if (get_fall_hz(sample) > steepest_hz / 2) {
      return sample;
    }
  }
  return std::nullopt;
}

std::vector<std::optional<TraceDeviation>> TraceHistory::extract_deviations(
    std::int64_t onset) const {
  const Point* base = find_point(onset - 1);
  if (base == nullptr) {
    return {};
  }
  for (std::int64_t sample = onset - steady_sample_count; sample < onset; ++sample) {
    const Point* point = find_point(sample);
    if (point != nullptr &&
        (std::abs(point->frequency_hz - base->frequency_hz) > steady_tolerance_hz ||
         std::abs(point->voltage_pu - base->voltage_pu) > steady_tolerance_pu)) {
      return {};
    }
  }
  std::vector<std::optional<TraceDeviation>> deviations(trip_sample_count);
  int missing_count = 0;
  for (int index = 0; index < trip_sample_count; ++index) {
    if (const Point* point = find_point(onset + index)) {
      deviations[index] = {point->frequency_hz - base->frequency_hz,
                           point->voltage_pu - base->voltage_pu, point->load_ratio - 1};
    } else if (++missing_count > max_missing_sample_count) {
      return {};
    }
  }
  return deviations;
}

double TraceHistory::fit_initial_rocof_hz_per_s(std::int64_t onset) const {
  // Short, because the imbalance wanders.
  constexpr int sample_count = 7;
  double product_sum = 0;
  double square_sum = 0;
  for (int offset = 1; offset <= sample_count / 2; ++offset) {
    const Point* before = find_point(onset - 1 - sample_count / 2 - offset);
    const Point* after = find_point(onset - 1 - sample_count / 2 + offset);
    if (before != nullptr && after != nullptr) {
      product_sum += offset * double{after->frequency_hz - before->frequency_hz};
      square_sum += 2 * offset * offset;
    }
  }
  return square_sum > 0 ? product_sum / square_sum / to_seconds(sample_period) : 0;
}

const TraceHistory::Point* TraceHistory::find_point(std::int64_t sample) const {
  const Point& point = points_[sample % points_.size()];
  return point.sample == sample ? &point : nullptr;
}

}  // namespace zomara
