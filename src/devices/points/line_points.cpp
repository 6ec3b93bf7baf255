#include "devices/points/line_points.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "devices/points/point_cells.hpp"

namespace zomara {

std::vector<LinePoints> parse_line_point_map(std::string_view text, const std::string& file_name,
                                             const Grid& grid,
                                             const std::vector<std::string>& host_names) {
  // A host reports its open lines in one datagram, with up to 2 bytes for each.
  constexpr int max_host_row_count = 500;
  std::map<std::string, int> row_counts;
  std::vector<LinePoints> rows;
  for (const CsvRow& row : parse_csv(text, file_name, {"line", "host", "status_point"})) {
    const auto line_index = find_by_name<std::uint32_t>(grid.lines, row.get_text("line"));
    if (!line_index) {
      row.throw_error(fmt::format("unknown line \"{}\"", row.get_text("line")));
    }
    const auto host = std::ranges::find_if(host_names, [&](const std::string& name) {
      return equals_ignoring_case(name, row.get_text("host"));
    });
    if (host == host_names.end()) {
      row.throw_error(fmt::format("unknown host \"{}\"", row.get_text("host")));
    }
    if (++row_counts[*host] > max_host_row_count) {
      row.throw_error(fmt::format("host {} has over {} rows", *host, max_host_row_count));
    }
    rows.push_back(
        {*line_index, grid.lines[*line_index].name, *host, read_goose_point(row, "status_point")});
  }
  return rows;
}

}  // namespace zomara
