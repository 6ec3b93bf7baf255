#include "relay/estimation/step_curve.hpp"

namespace zomara {
namespace {

StepCurve::Point decode_row(const SignatureRow& row, int kept_count, float gain) {
  const float scale = gain * row.scale.get_value();
  StepCurve::Point point{gain * row.mean, scale * row.loadings[0],
                         gain * gain * row.residual.get_value() * row.residual.get_value()};
  for (int factor = 0; factor + 1 < factor_count; ++factor) {
    const float loading = scale * row.loadings[factor + 1];
    if (factor < std::min(kept_count, StepCurve::max_factor_count)) {
      point.loadings[factor] = loading;
    } else {
      point.variance += loading * loading;
    }
  }
  return point;
}

}  // namespace

StepCurve::StepCurve(const Signature& signature, int kept_count, int delay_count,
                     double rocof_ratio)
    : delay_count_(delay_count), points_(2 * (length + 1)) {
  for (int row = 0; row + 2 < std::ssize(signature); ++row) {
    const float gain = row % 2 == 0 ? rocof_ratio : 1;
    const Point start = decode_row(signature[row], kept_count, gain);
    const Point end = decode_row(signature[row + 2], kept_count, gain);
    const int first_age = get_step_age(row / 2);
    const int interval = get_step_age(row / 2 + 1) - first_age;
    const int end_age = row / 2 + 2 == signature_length ? length : first_age + interval;
    for (int age = first_age; age < end_age; ++age) {
      const auto interpolate = [&](float first, float last) {
        return first + (last - first) * (age - first_age) / interval;
      };
      // Voltage steps, and the filter spreads that over its window.
      const bool is_edge = row == 1 && age <= delay_count;
      const float slope = is_edge ? start.mean / 2 : (end.mean - start.mean) / interval;
      Point& point = points_[2 * (age + 1) + row % 2];
      point = {interpolate(start.mean, end.mean), interpolate(start.size_gain, end.size_gain),
               std::max(start.variance, end.variance) + slope * slope};
      std::ranges::transform(start.loadings, end.loadings, point.loadings.begin(), interpolate);
    }
  }
}

}  // namespace zomara
