#include "coordinator/reports/svg_chart.hpp"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

namespace zomara {
namespace {

constexpr double left_px = 56;
constexpr double right_px = 940;
constexpr double top_px = 34;
constexpr double bottom_px = 270;

/// Spans `values` with ticks at multiples of 1, 2 or 5 times a power of ten.
class Axis {
 public:
  Axis(const std::vector<double>& values, double start_px, double end_px)
      : start_px_(start_px), end_px_(end_px) {
    const auto [minimum, maximum] = std::ranges::minmax(values);
    const double min_step = std::max(maximum - minimum, 0.01) / 8;
    const double decade = std::pow(10, std::floor(std::log10(min_step)));
    for (const double factor : {10, 5, 2, 1}) {
      step_ = factor * decade >= min_step ? factor * decade : step_;
    }
    first_tick_ = std::floor(minimum / step_);
    interval_count_ = std::max(1, static_cast<int>(std::ceil(maximum / step_) - first_tick_));
  }

  double to_pixels(double value) const {
    return std::lerp(start_px_, end_px_, (value / step_ - first_tick_) / interval_count_);
  }

  std::vector<double> list_ticks() const {
    std::vector<double> ticks;
    for (int index = 0; index <= interval_count_; ++index) {
      ticks.push_back((first_tick_ + index) * step_);
    }
    return ticks;
  }

 private:
  double start_px_;
  double end_px_;
  double step_ = 1;
  double first_tick_ = 0;
  int interval_count_ = 1;
};

std::string format_series(const ChartSeries& series, const Axis& x_axis, const Axis& y_axis) {
  const bool has_points = series.style == SeriesStyle::points;
  std::string path;
  bool is_connected = false;
  for (const auto& [x, y] : series.points) {
    if (std::isfinite(y)) {
      path += fmt::format("{}{:.1f} {:.1f}{}", is_connected ? 'L' : 'M', x_axis.to_pixels(x),
                          y_axis.to_pixels(y), has_points ? "h0" : "");
    }
    is_connected = std::isfinite(y) && !has_points;
  }
  return fmt::format(R"(<path stroke="{}" stroke-width="{}" stroke-dasharray="{}" d="{}"/>)",
                     series.colour, has_points ? 5 : 1.5,
                     series.style == SeriesStyle::dashed_line ? "6" : "none", path);
}

}  // namespace

std::string format_svg_chart(const std::vector<ChartSeries>& series, std::string_view unit) {
  std::vector<double> x_values;
  std::vector<double> y_values;
  for (const ChartSeries& entry : series) {
    for (const auto& [x, y] : entry.points) {
      if (std::isfinite(y)) {
        x_values.push_back(x);
        y_values.push_back(y);
      }
    }
  }
  if (x_values.empty()) {
    return {};
  }
  const Axis x_axis(x_values, left_px, right_px);
  const Axis y_axis(y_values, bottom_px, top_px);
  std::string svg =
      fmt::format(R"(<svg viewBox="0 0 960 312" role="img"><text x="20" y="16">{}</text>)"
                  R"(<text x="498" y="308" text-anchor="middle">Seconds from the onset</text>)",
                  unit);
  for (const double tick : x_axis.list_ticks()) {
    svg += fmt::format(R"(<text x="{:.1f}" y="288" text-anchor="middle">{:g}</text>)",
                       x_axis.to_pixels(tick), tick);
  }
  for (const double tick : y_axis.list_ticks()) {
    svg += fmt::format(R"(<path stroke="#e3e6e9" d="M{0} {1:.1f}H{2}"/>)"
                       R"(<text x="{0}" y="{1:.1f}" dx="-8" dy="4" text-anchor="end">{3:g}</text>)",
                       left_px, y_axis.to_pixels(tick), right_px, tick);
  }
  std::string legend;
  for (const ChartSeries& entry : series) {
    svg += format_series(entry, x_axis, y_axis);
    if (!entry.label.empty() && !entry.points.empty()) {
      legend +=
          fmt::format(R"(<tspan dx="20" fill="{}">&#9632; {}</tspan>)", entry.colour, entry.label);
    }
  }
  return svg + fmt::format(R"(<text x="{}" y="16">{}</text></svg>)", left_px, legend);
}

}  // namespace zomara
