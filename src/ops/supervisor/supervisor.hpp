#pragma once

#include <functional>

#include "common/config/host_config.hpp"

namespace zomara {

/// Starts a host's nodes, calls `announce_start`, and keeps them running until SIGTERM or SIGINT.
/// With fault injection, it also serves the requests of control/messages.hpp.
void supervise_host(const HostConfig& config, const std::function<void()>& announce_start);

}  // namespace zomara
