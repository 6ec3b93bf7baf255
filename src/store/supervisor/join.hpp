#pragma once

#include "store/supervisor/local_member.hpp"

namespace zomara {

/// Makes `member` a voter in the cluster that `leader_index` leads: removes its former identity,
/// adds it as a learner with no data, waits until it has caught up, and promotes it. Its former
/// replica is kept until then. Throws `MemberRestart` if a step fails.
void join_cluster(LocalMember& member, std::uint32_t leader_index);

}  // namespace zomara
