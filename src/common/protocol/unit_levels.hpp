#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "common/core/grid.hpp"
#include "common/protocol/table.pb.h"

namespace zomara {

/// A level is a unit's output in these parts of its `max_mw`. It takes two bytes, so the levels of
/// `max_unit_count` units fit one datagram.
inline constexpr int unit_level_count = 4096;
inline constexpr int offline_unit_level = -2 * unit_level_count;

inline int encode_unit_level(std::optional<double> output_mw, double max_mw) {
  constexpr double max_level = -offline_unit_level - 1;
  const double level = max_mw > 0 ? output_mw.value_or(0) / max_mw * unit_level_count : 0;
  return output_mw ? static_cast<int>(std::lround(std::clamp(level, -max_level, max_level)))
                   : offline_unit_level;
}

/// Returns nothing for an offline unit.
inline std::optional<double> decode_unit_level(int level, double max_mw) {
  return level == offline_unit_level ? std::nullopt
                                     : std::optional(level * max_mw / unit_level_count);
}

}  // namespace zomara
