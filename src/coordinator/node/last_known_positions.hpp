#pragma once

#include <vector>

#include "common/core/time.hpp"

namespace zomara {

struct Observations;

struct LastKnownPosition {
  bool is_open = false;
  GridTime time;  ///< Of the reading or field check. The epoch if that preceded this process.
};

/// Returns, by feeder, the newest of a relay's reading, a field check and the committed list of
/// open feeders. An open breaker stays open here when no reachable relay reads it any more.
std::vector<LastKnownPosition> list_last_known_positions(const Observations& node);

}  // namespace zomara
