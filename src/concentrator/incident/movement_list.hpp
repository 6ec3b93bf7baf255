#pragma once

#include <optional>
#include <vector>

#include "common/core/ids.hpp"
#include "common/protocol/incident.pb.h"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// A breaker's change of position, as one concentrator has read it.
struct Movement {
  FeederId feeder{};
  SampleIndex previous_index = to_sample_index(distant_past);  ///< The last reading before it.
  SampleIndex index = to_sample_index(distant_past);  ///< The first sample known to follow it.
  float load_mw = 0;
  bool is_open = false;
  bool is_ordered = false;  ///< By an operator.

  bool operator==(const Movement&) const = default;
};

/// Returns one part for each datagram.
std::vector<wire::MovementList> encode_movements(const std::vector<Movement>& movements,
                                                 std::int64_t version);

/// Returns nothing if a value of `part` is impossible.
std::optional<std::vector<Movement>> decode_movements(const wire::MovementList& part, GridTime now);

}  // namespace zomara
