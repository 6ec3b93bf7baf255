#pragma once

#include "store/supervisor/local_member.hpp"
#include "store/supervisor/raft_log.hpp"

namespace zomara {

/// Starts a one-member cluster from the log that ends at `tail`, or an empty one. It verifies the
/// data and marks an accepted loss before any other member can copy it.
void found_cluster(LocalMember& member, const std::optional<RaftLogTail>& tail,
                   const StartDecision& decision);

}  // namespace zomara
