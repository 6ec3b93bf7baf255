#pragma once

#include "protocol/outbox.hpp"

namespace zomara {

/// Removes the incident signals that a later one in `outbox` supersedes. A late relay reads several
/// samples in one wake, and a signal for each would add to the overload that made it late. It keeps
/// the last signal, those with a notice or a proposal, and the first that shows its lateness.
void coalesce_signals(Outbox& outbox);

}  // namespace zomara
