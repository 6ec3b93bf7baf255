#pragma once

#include "common/config/node_config.hpp"

namespace zomara {

/// Drives one `Relay` with real I/O until a stop is requested.
void serve_relay(const NodeConfig& config);

}  // namespace zomara
