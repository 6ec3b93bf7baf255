#include "common/protocol/armed_units.hpp"

#include "common/core/grid.hpp"

namespace zomara {

void pack_armed_units(wire::TableHeader& header) {
  constexpr std::size_t mask_size = (max_unit_count + 7) / 8;
  // An entry of the list takes up to two bytes.
  if (2 * header.armed_units_size() <= int{mask_size}) {
    return;
  }
  std::string& mask = *header.mutable_armed_unit_mask();
  mask.assign(mask_size, 0);
  for (const std::uint32_t unit : header.armed_units()) {
    mask.at(unit / 8) = static_cast<char>(mask.at(unit / 8) | 1 << unit % 8);
  }
  header.clear_armed_units();
}

void unpack_armed_units(wire::TableHeader& header) {
  const std::string& mask = header.armed_unit_mask();
  for (std::uint32_t unit = 0; unit < 8 * mask.size(); ++unit) {
    if ((mask[unit / 8] >> unit % 8 & 1) != 0) {
      header.add_armed_units(unit);
    }
  }
  header.clear_armed_unit_mask();
}

}  // namespace zomara
