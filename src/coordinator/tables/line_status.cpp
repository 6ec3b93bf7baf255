#include "coordinator/tables/line_status.hpp"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

#include "coordinator/tables/fleet_state.hpp"

namespace zomara {

LineIndexes find_lines(const Grid& grid, const LineNames& names) {
  LineIndexes lines;
  for (const std::string& name : names) {
    if (const auto line = find_by_name<std::uint32_t>(grid.lines, name)) {
      lines.push_back(*line);
    }
  }
  std::ranges::sort(lines);
  return lines;
}

LineNames get_line_names(const Grid& grid, const LineIndexes& lines) {
  LineNames names;
  for (const std::uint32_t line : lines) {
    *names.Add() = grid.lines.at(line).name;
  }
  return names;
}

LineIndexes list_out_of_service_lines(const Grid& grid, const stored::Settings& settings) {
  LineIndexes lines;
  std::ranges::set_union(find_lines(grid, settings.marked_lines()),
                         find_lines(grid, settings.open_lines()), std::back_inserter(lines));
  return lines;
}

bool are_lines_current(GridTime now, GridTime lines_time, GridTime scan_time,
                       const stored::Settings& settings) {
  const GridTime committed_time = to_grid_time(settings.open_lines_ns());
  return lines_time != GridTime() && lines_time >= scan_time &&
         (lines_time >= committed_time || is_misdated(committed_time, now));
}

LineIndexes omit_disconnecting_lines(const Grid& grid, const LineIndexes& open_lines) {
  std::vector<std::size_t> parents(grid.buses.size());
  std::iota(parents.begin(), parents.end(), 0);
  const auto find_root = [&](BusId bus) {
    std::size_t index = to_index(bus);
    while (parents[index] != index) {
      parents[index] = parents[parents[index]];
      index = parents[index];
    }
    return index;
  };
  const auto join_islands = [&](const Line& line) {
    const std::size_t root = find_root(line.to_bus);
    return std::exchange(parents[find_root(line.from_bus)], root) != root;
  };
  for (std::uint32_t line = 0; line < grid.lines.size(); ++line) {
    if (!std::ranges::binary_search(open_lines, line)) {
      join_islands(grid.lines[line]);
    }
  }
  LineIndexes lines;
  for (const std::uint32_t line : open_lines) {
    if (!join_islands(grid.lines[line])) {
      lines.push_back(line);
    }
  }
  return lines;
}

void mark_lines(const Grid& grid, const LineIndexes& lines, bool is_out_of_service,
                stored::Settings& settings) {
  const LineIndexes previous = find_lines(grid, settings.marked_lines());
  LineIndexes marked;
  if (is_out_of_service) {
    std::ranges::set_union(previous, lines, std::back_inserter(marked));
  } else {
    std::ranges::set_difference(previous, lines, std::back_inserter(marked));
  }
  *settings.mutable_marked_lines() = get_line_names(grid, marked);
}

}  // namespace zomara
