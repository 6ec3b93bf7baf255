#pragma once

#include "ops/deployment/deployment.hpp"

namespace zomara {

inline constexpr std::string_view local_host_name = "local";

/// Returns one host that runs every node, on ports of the loopback `address` that are free now.
HostPlan plan_local_host(const std::string& address, const Grid& grid, const ServerCounts& counts,
                         const SystemOptions& options);

/// Returns a random address in 127.0.0.0/8, so that clusters on one machine share no port.
std::string draw_loopback_address();

}  // namespace zomara
