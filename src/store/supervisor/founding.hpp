#pragma once

#include "store/supervisor/local_member.hpp"
#include "store/supervisor/raft_log.hpp"

namespace zomara {

/// Starts a one-member cluster from the log that ends at `tail`, or an empty one. Before any other
/// member can copy it, it marks an accepted loss, and throws `DamagedData` unless etcd serves the
/// data that `expected_digest` identifies.
void found_cluster(LocalMember& member, const std::optional<RaftLogTail>& tail,
                   const StartDecision& decision, std::uint64_t expected_digest);

}  // namespace zomara
