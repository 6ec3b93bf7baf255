#pragma once

#include "common/config/node_config.hpp"

namespace zomara {

/// Drives one `Coordinator` with real I/O until a stop is requested.
void serve_coordinator(const NodeConfig& config);

}  // namespace zomara
