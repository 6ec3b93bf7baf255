#pragma once

#include "common/core/time.hpp"
#include "coordinator/state/stored.pb.h"

// Records are dated when their write is submitted, and a store outage can delay its commit without
// limit. The head lists such outages, so that a trim spares what an archive cannot have read.

namespace zomara {

/// Records the interval since the previous write if it is long, and sets `submitted_ns`.
void set_submission_time(GridTime now, stored::Head& head);

/// Returns the latest time, up to `before`, such that every write that was submitted earlier had
/// committed when a client read the store `min_trim_age` after `before`.
GridTime exclude_delayed_write(stored::Head head, GridTime before, GridTime now);

}  // namespace zomara
