#pragma once

#include "coordinator/state/committed_state.hpp"

namespace zomara {

/// True if `time` lies between the first attempt of `command` and its execution.
bool is_after_issue(const stored::AuditEntry& command, GridTime time);

/// A failover can delay a command until after one that was issued later. Returns such a command if
/// it has taken effect and `command` would undo it, or null.
const stored::AuditEntry* find_superseding_command(const CommittedState& state,
                                                   const stored::AuditEntry& command);

/// As `find_superseding_command`, but ignores restores that have no answer yet.
const stored::AuditEntry* find_superseding_audit_entry(const CommittedState& state,
                                                       const stored::AuditEntry& command);

}  // namespace zomara
