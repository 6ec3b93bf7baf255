#pragma once

#include "common/config/node_config.hpp"

namespace zomara {

/// Drives one `Concentrator` with real I/O until a stop is requested.
void serve_concentrator(const NodeConfig& config);

}  // namespace zomara
