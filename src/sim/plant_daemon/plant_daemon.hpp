#pragma once

#include "common/config/node_config.hpp"

namespace zomara {

/// Runs the simulated plant in real time until a stop is requested.
void serve_plant(const NodeConfig& config);

}  // namespace zomara
