#pragma once

#include <vector>

#include "coordinator/node/observations.hpp"
#include "coordinator/switching/result.hpp"

namespace zomara {

/// What a command does if its write commits.
struct CommandEffect {
  stored::AuditEntry outcome;
  /// The state changes and the audit entry. Empty for a repeated or malformed request.
  WriteBatch records;
  std::vector<wire::LogRecord> log_records;
  std::size_t trimmed_audit_count = 0;
  bool is_pending = false;  ///< `outcome` is undecided, and a later write audits it.
};

/// Decides `command` against the committed state, and changes nothing.
CommandEffect execute_command(const Observations& node, const OperatorCommand& command,
                              GridTime now);

/// Adds to `batch` the audit entry of each pending request whose outcome `state` decides.
void resolve_pending_requests(const stored::PendingRequests& requests,
                              const std::vector<SwitchingResult>& answers, GridTime now,
                              WriteBatch& batch);

}  // namespace zomara
