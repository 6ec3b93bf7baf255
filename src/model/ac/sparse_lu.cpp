#include "model/ac/sparse_lu.hpp"

#include <algorithm>
#include <set>
#include <tuple>

namespace zomara {

SparseLu::SparseLu(std::size_t bus_count, const std::vector<LineParameters>& lines) {
  order_pivots(bus_count, lines);
  std::vector<std::size_t> positions(bus_count);
  for (std::size_t position = 0; position < bus_count; ++position) {
    positions[pivots_[position].bus] = position;
  }
  const auto find_entry = [&](std::size_t row, std::size_t column) {
    if (row == column) {
      return row;
    }
    const bool is_upper = positions[row] < positions[column];
    std::size_t edge = pivots_[positions[is_upper ? row : column]].begin_edge;
    while (edges_[edge].neighbor != (is_upper ? column : row)) {
      ++edge;
    }
    return is_upper ? get_upper_entry(edge) : get_lower_entry(edge);
  };
  for (const auto& [bus, begin, end] : pivots_) {
    for (std::size_t row = begin; row < end; ++row) {
      for (std::size_t column = begin; column < end; ++column) {
        update_targets_.push_back(find_entry(edges_[row].neighbor, edges_[column].neighbor));
      }
    }
  }
  for (const LineParameters& line : lines) {
    const std::size_t from = to_index(line.from_bus);
    const std::size_t to = to_index(line.to_bus);
    line_entries_.emplace_back(find_entry(from, to), find_entry(to, from));
  }
}

void SparseLu::order_pivots(std::size_t bus_count, const std::vector<LineParameters>& lines) {
  std::vector<std::vector<std::uint32_t>> neighbors(bus_count);
  const auto connect_buses = [&](std::uint32_t from, std::uint32_t to) {
    if (from != to && std::ranges::count(neighbors[from], to) == 0) {
      neighbors[from].push_back(to);
      neighbors[to].push_back(from);
    }
  };
  for (const LineParameters& line : lines) {
    connect_buses(to_index(line.from_bus), to_index(line.to_bus));
  }
  // Ties go to the bus that is lowest in the elimination tree, which shortens the chains of
  // dependent operations in a solve.
  std::vector<std::size_t> heights(bus_count);
  const auto make_key = [&](std::uint32_t bus) {
    return std::tuple(neighbors[bus].size(), heights[bus], bus);
  };
  std::set<decltype(make_key(0))> remaining;
  for (std::uint32_t bus = 0; bus < bus_count; ++bus) {
    remaining.insert(make_key(bus));
  }
  while (!remaining.empty()) {
    const std::uint32_t pivot = std::get<2>(remaining.extract(remaining.begin()).value());
    pivots_.push_back({pivot, edges_.size(), edges_.size() + neighbors[pivot].size()});
    for (const std::uint32_t neighbor : neighbors[pivot]) {
      remaining.erase(make_key(neighbor));
    }
    for (const std::uint32_t neighbor : neighbors[pivot]) {
      edges_.push_back({pivot, neighbor});
      heights[neighbor] = std::max(heights[neighbor], heights[pivot] + 1);
      std::erase(neighbors[neighbor], pivot);
      for (const std::uint32_t other : neighbors[pivot]) {
        connect_buses(neighbor, other);
      }
    }
    for (const std::uint32_t neighbor : neighbors[pivot]) {
      remaining.insert(make_key(neighbor));
    }
  }
}

}  // namespace zomara
