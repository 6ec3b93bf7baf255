#pragma once

#include "common/config/node_config.hpp"
#include "relay/node/config.hpp"

namespace zomara {

/// Drives one `Relay` with real I/O until a stop is requested.
void serve_relay(const NodeConfig& config, BaselineFactory make_baseline);

}  // namespace zomara
