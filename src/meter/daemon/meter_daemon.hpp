#pragma once

#include "common/config/node_config.hpp"

namespace zomara {

/// Runs one unit's meter on the host's process bus until a stop is requested.
void serve_meter(const NodeConfig& config);

}  // namespace zomara
