#pragma once

#include "devices/points/point_map.hpp"

namespace zomara {

/// The position of one of a line's breakers.
struct LinePoints {
  std::uint32_t line_index = 0;
  std::string line_name;
  std::string host;  ///< Whose gateway subscribes to it.
  GoosePoint status_point;
};

/// Parses the file of docs/goose.md. Throws `InputError` with the file, line and cause.
std::vector<LinePoints> parse_line_point_map(std::string_view text, const std::string& file_name,
                                             const Grid& grid,
                                             const std::vector<std::string>& host_names);

}  // namespace zomara
