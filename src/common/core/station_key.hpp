#pragma once

#include <cstdint>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Identifies a concentrator's message on the station bus, which carries each message once.
struct StationKey {
  /// The summaries of the substation's two concentrators have a topic each. A table slice has
  /// this one plus the breaker index of its first row.
  static constexpr std::uint32_t first_slice_topic = 2;
  static constexpr std::uint32_t topic_count = first_slice_topic + max_feeders_per_substation;

  std::uint32_t topic = 0;
  GridTime time;  ///< A message replaces those of its topic with an earlier time.
};

}  // namespace zomara
