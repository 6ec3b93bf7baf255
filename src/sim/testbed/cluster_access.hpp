#pragma once

#include "common/config/client_config.hpp"
#include "common/config/host_config.hpp"
#include "common/config/node_config.hpp"
#include "sim/control/control_client.hpp"

namespace zomara {

/// How a process on the plant's host reaches a deployment that has fault injection.
struct ClusterAccess {
  HostConfig host;
  NodeConfig plant_config;
  ClientConfig api;
  ControlClient plant;
  std::vector<ControlClient> hosts;
};

/// `host_directory` is the directory of the plant's host. Throws `InputError`.
ClusterAccess load_cluster_access(const std::filesystem::path& host_directory);

}  // namespace zomara
