#pragma once

#include <numbers>
#include <utility>
#include <vector>

#include "common/core/time.hpp"
#include "model/ac/phasor_math.hpp"

namespace zomara {

/// The mean of each bus's complex voltage over a window, with triangular weights.
template <typename Real = double>
class PhasorFilter {
 public:
  using Phasors = std::vector<std::complex<Real>>;

  /// Every voltage has been 1 until now. `max_delay_s` bounds the argument of `compute_phasors`.
  PhasorFilter(std::size_t bus_count, double window_s, double max_delay_s = 0)
      : window_s_(window_s),
        max_age_s_(window_s + max_delay_s),
        phasors_pu_(bus_count, Real{1}),
        points_{{0, phasors_pu_}} {}

  /// Returns the voltages at `step_s` after the previous ones, for the caller to fill. Voltages are
  /// linear in between, so a `step_s` of 0 makes a jump.
  Phasors& append_voltages(Real step_s) {
    for (Point& point : points_) {
      point.age_s += step_s;
    }
    Phasors voltages_pu;
    while (points_.size() > 1 && !simd::is_any_set(points_[1].age_s < max_age_s_)) {
      voltages_pu.swap(points_.front().voltages_pu);
      points_.erase(points_.begin());
    }
    voltages_pu.resize(phasors_pu_.size());
    points_.push_back({0, std::move(voltages_pu)});
    return points_.back().voltages_pu;
  }

  /// The window ends `delay_s` before the newest voltages. The result is valid until the next call.
  const Phasors& compute_phasors(Real delay_s = 0) {
    const auto get_position = [&](std::size_t index) {
      return 1 + (delay_s - points_[index].age_s) * (2 / window_s_);
    };
    std::ranges::fill(phasors_pu_, Real{0});
    // By integration by parts, a point's weight is the mean cumulative weight of the interval after
    // it less that of the interval before it.
    Real previous_mean = 0;
    for (std::size_t index = 0; index < points_.size(); ++index) {
      Real mean = index + 1 < points_.size()
                      ? compute_mean_cumulative_weight(get_position(index), get_position(index + 1))
                      : 1;
      Real weight = mean - std::exchange(previous_mean, mean);
      const std::complex<Real>* voltage_pu = points_[index].voltages_pu.data();
      for (std::complex<Real>& phasor_pu : phasors_pu_) {
        phasor_pu += weight * *voltage_pu++;
      }
    }
    return phasors_pu_;
  }

 private:
  struct Point {
    Real age_s;
    Phasors voltages_pu;
  };

  /// The mean, from `start` to `end`, of the cumulative weight of a triangle that spans -1 to 1.
  static Real compute_mean_cumulative_weight(Real start, Real end) {
    const auto get_edge_distance = [](Real position) {
      return simd::max(1 - simd::abs(position), 0);
    };
    const auto integrate_weight = [&](Real position) {
      Real distance = get_edge_distance(position);
      return simd::max(position, 0) + distance * distance * distance / 6;
    };
    Real tail = get_edge_distance(start) * get_edge_distance(start) / 2;
    return simd::select(start < end,
                        (integrate_weight(end) - integrate_weight(start)) / (end - start),
                        simd::select(start < 0, tail, 1 - tail));
  }

  double window_s_;
  double max_age_s_;
  Phasors phasors_pu_;
  std::vector<Point> points_;  ///< The oldest first.
};

/// The deviation from nominal frequency that the phasors of two consecutive samples show.
template <typename Real>
Real compute_deviation_hz(const std::complex<Real>& previous_pu,
                          const std::complex<Real>& phasor_pu) {
  return compute_angle_rad(phasor_pu * std::conj(previous_pu)) *
         (1 / (2 * std::numbers::pi * to_seconds(sample_period)));
}

}  // namespace zomara
