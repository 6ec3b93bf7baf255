#include "model/ac/phasor_filter.hpp"

#include <algorithm>
#include <utility>

namespace zomara {
namespace {

/// The mean, from `start` to `end`, of the cumulative weight of a triangle that spans -1 to 1.
double compute_mean_cumulative_weight(double start, double end) {
  const auto get_edge_distance = [](double position) {
    return std::max(0.0, 1 - std::abs(position));
  };
  if (start == end) {
    const double tail = get_edge_distance(start) * get_edge_distance(start) / 2;
    return start < 0 ? tail : 1 - tail;
  }
  const auto integrate_weight = [&](double position) {
    const double distance = get_edge_distance(position);
    return std::max(0.0, position) + distance * distance * distance / 6;
  };
  return (integrate_weight(end) - integrate_weight(start)) / (end - start);
}

}  // namespace

PhasorFilter::PhasorFilter(std::size_t bus_count, GridTime start_time, Duration window,
                           Duration delay)
    : window_(window), delay_(delay), phasors_pu_(bus_count, 1) {
  points_.push_back({start_time, phasors_pu_});
}

std::vector<Complex>& PhasorFilter::append_voltages(GridTime time) {
  while (points_.size() > 1 && points_[1].time <= time - delay_ - window_) {
    points_.pop_front();
  }
  points_.push_back({time, std::vector<Complex>(phasors_pu_.size())});
  return points_.back().voltages_pu;
}

// By integration by parts, a point's weight is the mean cumulative weight of the interval after it
// less that of the interval before it.
const std::vector<Complex>& PhasorFilter::compute_phasors() {
  const GridTime centre_time = points_.back().time - delay_ - window_ / 2;
  const auto get_position = [&](std::size_t index) {
    return to_seconds(points_[index].time - centre_time) / to_seconds(window_ / 2);
  };
  std::ranges::fill(phasors_pu_, 0);
  double previous_mean = 0;
  for (std::size_t index = 0; index < points_.size(); ++index) {
    const double mean =
        index + 1 < points_.size()
            ? compute_mean_cumulative_weight(get_position(index), get_position(index + 1))
            : 1;
    const double weight = mean - std::exchange(previous_mean, mean);
    const std::vector<Complex>& voltages_pu = points_[index].voltages_pu;
    for (std::size_t bus = 0; bus < phasors_pu_.size(); ++bus) {
      phasors_pu_[bus] += weight * voltages_pu[bus];
    }
  }
  return phasors_pu_;
}

}  // namespace zomara
