#pragma once

#include "coordinator/command.hpp"
#include "core/grid.hpp"
#include "core/time.hpp"

namespace zomara {

/// Returns the audit entry of `command` without its outcome.
stored::AuditEntry describe_command(const Grid& grid, const OperatorCommand& command, GridTime now);

}  // namespace zomara
