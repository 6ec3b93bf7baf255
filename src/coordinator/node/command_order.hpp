#pragma once

#include "coordinator/state/committed_state.hpp"

namespace zomara {

/// A failover can delay a command until after one that was issued later. Returns such a command if
/// it has taken effect and `command` would undo it, or null.
const stored::AuditEntry* find_superseding_command(const CommittedState& state,
                                                   const stored::AuditEntry& command);

}  // namespace zomara
