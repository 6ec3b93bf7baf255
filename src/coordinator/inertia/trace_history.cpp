#include "coordinator/inertia/trace_history.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

constexpr int steady_sample_count = 25;
constexpr double steady_tolerance_hz = 0.04;
constexpr double steady_tolerance_pu = 0.01;

}  // namespace

void TraceHistory::add_trace(const wire::FrequencyTrace& trace) {
  const int count = std::min({trace.mean_hz_size(), trace.mean_voltage_pu_size(),
                              trace.load_ratio_size(), trace.min_hz_size(), trace.max_hz_size()});
  for (int index = 0; index < count; ++index) {
    const Point point{Duration(trace.first_sample_ns()) / sample_period + index,
                      trace.mean_hz(index),
                      trace.mean_voltage_pu(index),
                      trace.load_ratio(index),
                      trace.max_hz(index) - trace.min_hz(index),
                      index < trace.measured_buses_size() ? trace.measured_buses(index) : ""};
    if (std::isfinite(point.frequency_hz + point.voltage_pu + point.load_ratio + point.spread_hz)) {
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

std::optional<TripTrace> TraceHistory::extract_trace(std::int64_t first, double peak_mw) const {
  Eigen::ArrayX4d values(steady_sample_count + trip_sample_count, 4);
  for (Eigen::Index row = 0; row < values.rows(); ++row) {
    const Point* point = find_point(first - steady_sample_count + row);
    if (point == nullptr || point->load_ratio <= 0) {
      return std::nullopt;
    }
    values.row(row) << point->frequency_hz, point->voltage_pu, point->load_ratio, point->spread_hz;
  }
  enum Column : std::uint8_t { frequency, voltage, load, spread };
  const auto before = values.topRows(steady_sample_count);
  const auto after = values.bottomRows(trip_sample_count);
  const Eigen::Array4d means = before.colwise().mean();
  const Eigen::Array4d ranges = before.colwise().maxCoeff() - before.colwise().minCoeff();
  if (ranges[frequency] > steady_tolerance_hz || ranges[voltage] > steady_tolerance_pu) {
    return std::nullopt;
  }
  // At the mean load before the trip, frequency would have kept its mean slope.
  const double last_hz = before.col(frequency)[steady_sample_count - 1];
  const double step_hz = (last_hz - before.col(frequency)[0]) / (steady_sample_count - 1);
  return TripTrace{after.col(frequency) - last_hz -
                       step_hz * Eigen::ArrayXd::LinSpaced(trip_sample_count, 1, trip_sample_count),
                   after.col(voltage) / means[voltage] - 1, after.col(load) / means[load] - 1,
                   after.col(spread), means[load] * peak_mw};
}

bool TraceHistory::is_measured(std::int64_t sample, BusId bus) const {
  const Point* point = find_point(sample);
  const std::size_t index = to_index(bus);
  return point == nullptr || index / 8 >= point->measured_buses.size() ||
         (point->measured_buses[index / 8] >> index % 8 & 1) != 0;
}

const TraceHistory::Point* TraceHistory::find_point(std::int64_t sample) const {
  const Point& point = points_[sample % points_.size()];
  return point.sample == sample ? &point : nullptr;
}

}  // namespace zomara
