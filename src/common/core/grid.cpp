#include "common/core/grid.hpp"

#include <algorithm>
#include <cctype>
#include <numeric>

namespace zomara {
namespace {

char to_lower_character(char character) {
  return static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
}

}  // namespace

UnitOutputs to_unit_outputs(const std::vector<double>& output_mw,
                            const std::vector<UnitId>& idle_units) {
  UnitOutputs outputs(output_mw.size());
  for (std::size_t unit = 0; unit < outputs.size(); ++unit) {
    if (output_mw[unit] != 0 || std::ranges::count(idle_units, to_id<UnitId>(unit)) > 0) {
      outputs[unit] = output_mw[unit];
    }
  }
  return outputs;
}

std::vector<std::uint32_t> list_tabled_units(const Grid& grid) {
  std::vector<std::uint32_t> units(grid.units.size());
  std::iota(units.begin(), units.end(), 0);
  std::ranges::stable_sort(units, std::greater(),
                           [&](std::uint32_t unit) { return grid.units[unit].max_mw; });
  units.resize(std::min(units.size(), max_tabled_unit_count));
  std::ranges::sort(units);
  return units;
}

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, to_lower_character, to_lower_character);
}

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(), to_lower_character);
  return result;
}

}  // namespace zomara
