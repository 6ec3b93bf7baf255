#include "ops/deployment/revision.hpp"

#include <algorithm>
#include <set>

#include "common/config/host_config.hpp"
#include "common/config/node_config.hpp"
#include "common/core/error.hpp"
#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

std::vector<NodeId> list_nodes(const HostPlan* host, Role role) {
  std::vector<NodeId> nodes = host != nullptr ? host->nodes : std::vector<NodeId>();
  std::erase_if(nodes, [role](NodeId node) { return node.role != role; });
  return nodes;
}

std::size_t count_moved_nodes(const Deployment& previous, const Deployment& deployment, Role role) {
  std::size_t count = 0;
  for (const HostPlan& host : previous.hosts) {
    for (const NodeId node : list_nodes(&host, role)) {
      count += 1 - std::ranges::count(list_nodes(deployment.find_host(host.name), role), node);
    }
  }
  return count;
}

std::uint32_t take_free_index(std::set<std::uint32_t>& used_indexes) {
  std::uint32_t index = 0;
  while (!used_indexes.insert(index).second) {
    ++index;
  }
  return index;
}

void keep_node_indexes(const Deployment& previous, Deployment& deployment, Role role) {
  std::set<std::uint32_t> used_indexes;
  std::vector<NodeId*> new_nodes;
  for (HostPlan& host : deployment.hosts) {
    std::vector<NodeId> previous_nodes = list_nodes(previous.find_host(host.name), role);
    std::erase_if(previous_nodes,
                  [&](NodeId node) { return node.index >= deployment.count_nodes(role); });
    auto previous_node = previous_nodes.begin();
    for (NodeId& node : host.nodes) {
      if (node.role == role && previous_node != previous_nodes.end()) {
        node = *previous_node++;
        used_indexes.insert(node.index);
      } else if (node.role == role) {
        new_nodes.push_back(&node);
      }
    }
  }
  for (NodeId* node : new_nodes) {
    node->index = take_free_index(used_indexes);
  }
}

/// Messages and stored records refer to these items by their indexes.
template <typename Item>
void check_rows_kept(const std::vector<Item>& previous, const std::vector<Item>& items,
                     const fs::path& path, std::string_view advice = "") {
  for (std::size_t index = 0; index < previous.size(); ++index) {
    if (index >= items.size() || !equals_ignoring_case(items[index].name, previous[index].name)) {
      throw InputError(
          "{}: \"{}\" is missing or has moved, and stored records refer to it by its position. "
          "Keep the existing rows in their order, and add rows at the end{}",
          path.string(), previous[index].name, advice);
    }
  }
}

void check_grid_change(const Grid& previous, const Grid& grid, const fs::path& directory) {
  const fs::path feeders_path = directory / "feeders.csv";
  check_rows_kept(previous.feeders, grid.feeders, feeders_path,
                  "; to remove a feeder, set its column retired to true");
  check_rows_kept(previous.units, grid.units, directory / "units.csv");
  check_rows_kept(previous.lines, grid.lines, directory / "lines.csv");
  for (std::size_t index = 0; index < previous.feeders.size(); ++index) {
    const std::string& substation = previous[previous.feeders[index].substation].name;
    if (!equals_ignoring_case(grid[grid.feeders[index].substation].name, substation)) {
      throw InputError("{}: feeder \"{}\" must stay at \"{}\"; retire it and add a new feeder",
                       feeders_path.string(), grid.feeders[index].name, substation);
    }
  }
  check_rows_kept(previous.buses, grid.buses, directory / "substations.csv");
  check_rows_kept(previous.substations, grid.substations, directory / "substations.csv",
                  "; only substations with feeders count");
}

void check_same_grid(const Deployment& previous, const Deployment& deployment) {
  check_grid_change(*previous.grid, *deployment.grid, deployment.grid_directory);
  if (previous.count_nodes(Role::plant) != deployment.count_nodes(Role::plant)) {
    throw InputError(
        "the key points cannot be added or removed, because the arming and the records of a "
        "simulated plant do not apply to real devices; write a new deployment, with no --from or "
        "--renew, and keep no data");
  }
}

}  // namespace

Deployment load_written_deployment(const fs::path& directory) {
  Deployment deployment;
  std::size_t host_count = 0;
  std::error_code ignored_error;  // A missing directory has no hosts.
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored_error)) {
    if (!fs::exists(entry.path() / host_file_name)) {
      continue;
    }
    const HostConfig config = load_host_config(entry.path());
    const Endpoint& endpoint = config.control_endpoints[config.host_index];
    HostPlan host{.name = config.name,
                  .address = endpoint.address,
                  .first_port = endpoint.port,
                  .nodes = config.nodes};
    for (const NodeId node : config.nodes) {
      const NodeConfig identity = load_node_identity(config.get_node_file(node));
      host.index = identity.self.host_index;
      host.kept_ports[node] = identity.self.first_port;
      deployment.relay_count = std::max(deployment.relay_count, identity.relay_count);
    }
    deployment.hosts.push_back(std::move(host));
    deployment.grid_directory = entry.path() / "grid";
    deployment.has_fault_injection = config.has_fault_injection;
    deployment.is_testbed = config.is_testbed;
    host_count = config.control_endpoints.size();
  }
  if (host_count == 0 || deployment.hosts.size() != host_count) {
    throw InputError("{}: expected the output of `zomara init`, with one directory for each host",
                     directory.string());
  }
  deployment.grid =
      std::make_shared<Grid>(load_grid(deployment.grid_directory, deployment.relay_count));
  return deployment;
}

Deployment load_renewed_deployment(const fs::path& path, Deployment previous) {
  for (HostPlan& host : previous.hosts) {
    host.kept_ports.clear();
  }
  Deployment deployment = load_deployment(path, previous);
  if (previous.grid) {
    check_same_grid(previous, deployment);
  }
  return deployment;
}

void keep_indexes(const Deployment& previous, Deployment& deployment) {
  for (const Role role : {Role::store, Role::coordinator, Role::concentrator}) {
    keep_node_indexes(previous, deployment, role);
  }
  std::set<std::uint32_t> used_indexes;
  for (const HostPlan& host : previous.hosts) {
    if (deployment.find_host(host.name) != nullptr) {
      used_indexes.insert(host.index);
    }
  }
  for (HostPlan& host : deployment.hosts) {
    const HostPlan* previous_host = previous.find_host(host.name);
    host.index = previous_host != nullptr ? previous_host->index : take_free_index(used_indexes);
  }
}

void keep_ports(const Deployment& previous, Deployment& deployment) {
  for (HostPlan& host : deployment.hosts) {
    const HostPlan* previous_host = previous.find_host(host.name);
    for (const NodeId node : host.nodes) {
      if (previous_host != nullptr && previous_host->kept_ports.contains(node)) {
        host.kept_ports[node] = previous_host->kept_ports.at(node);
      }
    }
  }
}

void check_online_change(const Deployment& previous, const Deployment& deployment) {
  check_same_grid(previous, deployment);
  const auto check_unchanged = [](bool is_unchanged, std::string_view subject) {
    if (!is_unchanged) {
      throw InputError("{} cannot change online; use --renew, and restart every host", subject);
    }
  };
  check_unchanged(previous.has_fault_injection == deployment.has_fault_injection &&
                      previous.is_testbed == deployment.is_testbed,
                  "fault_injection and testbed");
  for (const Role role : {Role::store, Role::coordinator, Role::concentrator}) {
    check_unchanged(previous.count_nodes(role) == deployment.count_nodes(role),
                    fmt::format("the number of {} nodes", to_string(role)));
  }
  for (const HostPlan& host : previous.hosts) {
    const HostPlan* next = deployment.find_host(host.name);
    check_unchanged(
        next == nullptr || (next->address == host.address && next->first_port == host.first_port),
        fmt::format("the address and first_port of host \"{}\"", host.name));
    for (const Role role : {Role::plant, Role::store}) {
      check_unchanged(list_nodes(&host, role) == list_nodes(next, role),
                      fmt::format("the {} role of host \"{}\"", to_string(role), host.name));
    }
  }
  // Updated servers do not know a retired feeder's relay, which acts until its own host is updated.
  for (std::size_t index = 0; index < previous.grid->feeders.size(); ++index) {
    if (previous.grid->feeders[index].is_sheddable && deployment.grid->feeders[index].is_retired) {
      throw InputError(
          "{}: feeder \"{}\" could still be shed while it is being retired; set its column "
          "sheddable to false, apply that revision on every host, and retire it in the next",
          (deployment.grid_directory / "feeders.csv").string(),
          deployment.grid->feeders[index].name);
    }
  }
  // A moved server has a new key, so it counts as failed for a relay on the previous revision.
  for (const Role role : {Role::concentrator, Role::coordinator}) {
    if (const std::size_t count = count_moved_nodes(previous, deployment, role); count > 1) {
      throw InputError("{} {}s change their host; move only one in each revision", count,
                       to_string(role));
    }
  }
}

}  // namespace zomara
