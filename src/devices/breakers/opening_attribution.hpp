#pragma once

#include "devices/breakers/counter_follower.hpp"
#include "devices/breakers/opening_verdict.hpp"

// The rules that decide whether an open breaker is known to be open because of a relay's trip.

namespace zomara {

struct OpeningAttribution {
  OpeningVerdict::OpeningRead event;
  GridTime time;  ///< Of the earliest evidence of the opening.
  /// The trip explains it, but so does a local opening in a gap of the samples before the write, or
  /// after a reclosing.
  bool may_be_local = false;
};

/// Describes an opening that `poll` shows, and the poll of `read_time` was the first to show.
OpeningAttribution attribute_opening(const Poll& poll, GridTime read_time,
                                     const BreakerEvidence& evidence);

/// Whether the breaker, which `poll` shows open, may have closed and opened again since it was last
/// observed. `evidence` has the position of `poll`, and the previous poll as its newest.
bool may_have_reopened(const Poll& poll, const BreakerEvidence& evidence,
                       const CounterFollower& counter);

}  // namespace zomara
