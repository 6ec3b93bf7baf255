#pragma once

#include "common/core/options.hpp"
#include "common/protocol/incident.pb.h"
#include "model/trace/trace.hpp"

namespace zomara {

/// Whether the frequency of `summary` can be that of the relay's island. A relay that `is_unheard`
/// by the concentrators believes its own `trace` instead, or they would block it in an island that
/// they cannot see.
bool describes_island(const Trace& trace, const wire::IncidentSummary& summary, bool is_unheard,
                      const SystemOptions& options);

/// Whether a relay's own `trace` shows that its island has a surplus, so that the round of
/// `summary` is for another island, which the concentrators have not found yet. A relay must not
/// follow such a round.
///
/// A high frequency alone shows nothing: it also follows a line fault, a drop of load or a shed,
/// and a relay that refused a round then would break the order.
bool shows_surplus(const Trace& trace, const wire::IncidentSummary& summary,
                   const SystemOptions& options);

}  // namespace zomara
