#pragma once

#include "common/config/node_config.hpp"

namespace zomara {

/// Connects the host's process bus to the devices of the point map, and gives the host its sample
/// clock. While another gateway does that, it stands by. It returns once a stop is requested.
void serve_devices(const NodeConfig& config);

}  // namespace zomara
