#pragma once

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "coordinator/node/command.hpp"

namespace zomara {

/// Returns the audit entry of `command` without its outcome.
stored::AuditEntry describe_command(const Grid& grid, const OperatorCommand& command, GridTime now);

}  // namespace zomara
