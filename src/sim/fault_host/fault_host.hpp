#pragma once

#include "ops/supervisor/supervisor.hpp"

namespace zomara {

/// Like `supervise_host`, and it serves the requests of control/messages.hpp.
void supervise_fault_host(const HostConfig& config, const std::function<void()>& announce_start);

}  // namespace zomara
