#include "sim/testbed/cluster_access.hpp"

#include <algorithm>

#include "common/core/error.hpp"

namespace zomara {

ClusterAccess load_cluster_access(const std::filesystem::path& host_directory) {
  constexpr NodeId plant_node{Role::plant, 0};
  ClusterAccess access{.host = load_host_config(host_directory)};
  const HostConfig& host = access.host;
  if (!host.has_fault_injection || std::ranges::count(host.nodes, plant_node) == 0) {
    throw InputError("{}: expected the plant's host in a deployment with fault_injection = true",
                     host_directory.string());
  }
  access.plant_config = load_node_config(host.get_node_file(plant_node));
  access.api = load_client_config(host_directory);
  access.plant = {access.plant_config.self.get_endpoint(http_port_offset), host.tls,
                  host.control_token};
  for (const Endpoint& endpoint : host.control_endpoints) {
    access.hosts.push_back({endpoint, host.tls, host.control_token});
  }
  return access;
}

}  // namespace zomara
