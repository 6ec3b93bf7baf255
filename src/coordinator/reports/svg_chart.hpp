#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace zomara {

enum class SeriesStyle : std::uint8_t { line, dashed_line, points };

struct ChartSeries {
  std::string_view label;  ///< A literal; an empty one is left out of the legend.
  std::string_view colour;
  SeriesStyle style = SeriesStyle::line;
  std::vector<std::pair<double, double>> points;  ///< A NaN value breaks a line.
};

/// Returns an SVG element that plots `series` against seconds from the onset.
std::string format_svg_chart(const std::vector<ChartSeries>& series, std::string_view unit);

}  // namespace zomara
