#pragma once

#include <vector>

#include <boost/pending/disjoint_sets.hpp>

#include "common/core/ids.hpp"

namespace zomara {

/// The connected components of a network, numbered in the order of their first buses.
class Islands {
 public:
  /// One island.
  explicit Islands(std::size_t bus_count) : bus_islands_(bus_count) {}

  /// Each of `closed_lines` has a `from_bus` and a `to_bus`.
  template <typename Lines>
  Islands(std::size_t bus_count, const Lines& closed_lines) : count_(0) {
    boost::disjoint_sets_with_storage<> sets(bus_count);
    for (const auto& line : closed_lines) {
      sets.union_set(to_index(line.from_bus), to_index(line.to_bus));
    }
    std::vector<std::size_t> root_islands(bus_count, bus_count);
    for (std::size_t bus = 0; bus < bus_count; ++bus) {
      std::size_t& island = root_islands[sets.find_set(bus)];
      island = island == bus_count ? count_++ : island;
      bus_islands_.push_back(island);
    }
  }

  std::size_t get_count() const { return count_; }
  std::size_t get_island(BusId bus) const { return bus_islands_[to_index(bus)]; }

  bool operator==(const Islands&) const = default;

 private:
  std::vector<std::size_t> bus_islands_;
  std::size_t count_ = 1;
};

}  // namespace zomara
