#pragma once

#include "store/supervisor/local_member.hpp"

namespace zomara {

/// Watches a voting member: publishes its status, opens and closes its client port, and
/// defragments its database. It ends only by `MemberRestart`.
[[noreturn]] void monitor_voter(LocalMember& member);

}  // namespace zomara
