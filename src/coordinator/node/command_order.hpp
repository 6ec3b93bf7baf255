#pragma once

#include "coordinator/node/command.hpp"
#include "coordinator/state/committed_state.hpp"

namespace zomara {

/// The last failover before the present term.
struct Failover {
  GridTime start;  ///< When the previous leader last committed a table or a command.
  GridTime end;
};

/// `state` is that at the start of a term. The first term has a failover whose start is the epoch.
Failover find_failover(const CommittedState& state, GridTime now);

/// Returns the issue time of a `command` that has none and arrives at `now`. Soon after `failover`,
/// it may be the retry of an attempt that the previous leader never answered. If it can close a
/// breaker or overwrite a decision, it then counts as issued when `failover` started.
GridTime infer_issue_time(const OperatorCommand& command, const Failover& failover, GridTime now);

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
