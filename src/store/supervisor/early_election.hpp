#pragma once

#include "store/supervisor/local_member.hpp"

namespace zomara {

/// Replaces a leader whose process has exited, without waiting for etcd's election timeout.
///
/// The survivors take turns by index, so that their votes do not split. In its turn, unless there
/// is a new leader, this member gives its own etcd the Raft message with which a leader hands over.
/// Raft is safe whenever an election starts. If this one fails, the timeout still applies.
void replace_exited_leader(LocalMember& member, std::uint32_t leader_index,
                           std::uint64_t leader_id);

}  // namespace zomara
