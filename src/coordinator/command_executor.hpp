#pragma once

#include <vector>

#include "coordinator/observations.hpp"

namespace zomara {

/// What a command does if its write commits.
struct CommandEffect {
  stored::AuditEntry outcome;
  /// The state changes and the audit entry. Empty for a repeated or malformed request.
  WriteBatch records;
  std::vector<wire::LogRecord> log_records;
};

/// Decides `command` against the committed state, and changes nothing.
CommandEffect execute_command(const Observations& node, const OperatorCommand& command,
                              GridTime now);

}  // namespace zomara
