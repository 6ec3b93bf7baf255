#pragma once

#include <cstddef>
#include <cstdint>

namespace zomara {

/// Bit i is unit i.
using UnitSet = std::uint64_t;

constexpr UnitSet to_unit_set(std::size_t unit) { return UnitSet{1} << unit; }

constexpr bool contains_unit(UnitSet units, std::size_t unit) {
  return (units & to_unit_set(unit)) != 0;
}

}  // namespace zomara
