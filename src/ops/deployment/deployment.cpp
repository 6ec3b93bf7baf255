#include "ops/deployment/deployment.hpp"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>

#include "common/config/fields.hpp"
#include "common/config/node_config.hpp"
#include "common/core/error.hpp"
#include "common/core/link_capacity.hpp"
#include "common/core/meter_link.hpp"
#include "common/input/files.hpp"
#include "common/input/fleet.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "common/transport/routes.hpp"
#include "ops/deployment/goose_planner.hpp"
#include "ops/deployment/revision.hpp"
#include "ops/deployment/unique_name.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_host_count = 5000;
constexpr std::size_t max_account_count = 1000;

/// For a role with two nodes on a host. Each block of 1,000 hosts has a range of indexes for each
/// lane. Keys are stored by these indexes, so they must not change.
std::uint32_t get_lane_node_index(std::uint32_t host_index, std::uint32_t lane) {
  constexpr std::uint32_t block_size = 1000;
  return (host_index / block_size * std::uint32_t{lane_count} + lane) * block_size +
         host_index % block_size;
}

/// Returns the dotted IPv4 address of `name`, or an empty string.
std::string resolve_address(const std::string& name) {
  // getaddrinfo also accepts octal, hexadecimal and abbreviated addresses: "021" would be 17.
  in_addr parsed{};
  if (::inet_aton(name.c_str(), &parsed) != 0 && ::inet_pton(AF_INET, name.c_str(), &parsed) != 1) {
    return {};
  }
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* result = nullptr;
  if (::getaddrinfo(name.c_str(), nullptr, &hints, &result) != 0) {
    return {};
  }
  std::string address = ::inet_ntoa(reinterpret_cast<sockaddr_in*>(result->ai_addr)->sin_addr);
  ::freeaddrinfo(result);
  return address;
}

class DeploymentReader {
 public:
  DeploymentReader(const std::filesystem::path& path, const Deployment& previous)
      : path_(path),
        previous_(previous),
        root_(TomlTable::load(path)),
        tables_(root_.get_tables("host")),
        goose_(path, root_) {
    deployment_.grid_directory = read_path_field(root_, "grid", path);
    point_map_path_ = read_path_field(root_, "points", path);
    unit_point_map_path_ = read_path_field(root_, "unit_points", path);
  }

  Deployment read_deployment() && {
    read_settings();
    if (tables_.empty() || tables_.size() > max_host_count) {
      root_.throw_error("host", fmt::format("expected 1 to {} [[host]] tables", max_host_count));
    }
    bus_hosts_.resize(deployment_.grid->buses.size());
    for (const TomlTable& table : tables_) {
      read_host(table);
    }
    read_accounts();
    if (root_.contains("webhook")) {
      deployment_.webhook = read_webhook_config(root_.get_table("webhook"), path_);
    }
    if (root_.contains("oidc")) {
      deployment_.oidc = read_oidc_config(root_.get_table("oidc"), path_);
      if (find_by_name<std::size_t>(deployment_.accounts, oidc_client_name)) {
        root_.throw_error("oidc", "with [oidc], no account may have the name \"oidc\"");
      }
    }
    const TomlTable iec104_table = root_.get_table("iec104");
    root_.reject_unknown_keys();
    check_server_counts();
    keep_shared_substations();
    assign_relays();
    keep_indexes(previous_, deployment_);
    if (!point_map_path_.empty()) {
      connect_devices();
    } else if (!unit_point_map_path_.empty()) {
      root_.throw_error("unit_points", "unit_points is for real devices, and needs points");
    } else if (deployment_.options.unit_meters) {
      for (std::size_t index = 0; index < deployment_.grid->units.size(); ++index) {
        add_meter(to_id<UnitId>(index));
      }
    }
    check_link_capacity(*deployment_.grid, deployment_.options);
    add_bus_nodes();
    keep_ports(previous_, deployment_);
    check_ports();
    if (root_.contains("iec104")) {
      deployment_.iec104 = read_iec104_plan(iec104_table, deployment_, path_);
    }
    return std::move(deployment_);
  }

 private:
  void read_settings() {
    const auto row_count = std::ssize(load_grid(deployment_.grid_directory).feeders);
    deployment_.relay_count = root_.get_integer("relay_count", {row_count, max_feeder_count}, 0);
    deployment_.grid =
        std::make_shared<Grid>(load_grid(deployment_.grid_directory, deployment_.relay_count));
    deployment_.options = read_system_options(
        root_, point_map_path_.empty() ? WiringDefault::on : WiringDefault::off);
    const std::vector<Dispatch>& dispatches = deployment_.grid->dispatches;
    deployment_.dispatch = root_.get_string("dispatch", dispatches.front().name);
    if (!find_by_name<std::size_t>(dispatches, deployment_.dispatch)) {
      root_.throw_error("dispatch", fmt::format("unknown dispatch \"{}\"", deployment_.dispatch));
    }
    deployment_.is_testbed = root_.get_boolean("testbed", false);
    deployment_.has_fault_injection = root_.get_boolean("fault_injection", deployment_.is_testbed);
    if (deployment_.is_testbed && !deployment_.has_fault_injection) {
      root_.throw_error("fault_injection", "testbed = true needs fault_injection = true");
    }
  }

  void read_accounts() {
    const std::vector<TomlTable> tables = root_.get_tables("account");
    if (tables.empty()) {
      return;
    }
    if (tables.size() > max_account_count) {
      root_.throw_error("account",
                        fmt::format("expected at most {} [[account]] tables", max_account_count));
    }
    std::vector<AccountPlan>& accounts = deployment_.accounts;
    accounts.clear();
    for (const TomlTable& table : tables) {
      accounts.push_back({read_unique_name(table, accounts),
                          to_id<Access>(table.get_choice("role", account_role_names))});
      table.reject_unknown_keys();
    }
    if (deployment_.has_fault_injection &&
        std::ranges::count(accounts, default_operator_name, &AccountPlan::name) == 0) {
      accounts.push_back({default_operator_name, Access::operator_role});
    }
  }

  void read_host(const TomlTable& table) {
    HostPlan host{.name = read_unique_name(table, deployment_.hosts),
                  .dns_name = table.get_string("address")};
    if (host.name == "client" || host.name == "authority") {
      table.throw_error("name", fmt::format("name \"{}\" is reserved", host.name));
    }
    host.address = resolve_address(host.dns_name);
    if (host.address.empty() || host.address == "0.0.0.0") {
      table.throw_error(
          "address",
          fmt::format("address must be a host's IPv4 address without leading zeros, or a name "
                      "that resolves to one, got \"{}\"",
                      host.dns_name));
    }
    if (!deployment_.hosts.empty() && Endpoint{host.address}.is_loopback() !=
                                          Endpoint{deployment_.hosts[0].address}.is_loopback()) {
      table.throw_error("address", "either every address or none must be a loopback address");
    }
    if (host.dns_name == host.address) {
      host.dns_name.clear();
    }
    host.first_port = table.get_integer("first_port", {1024, 65535}, default_first_port);
    deployment_.hosts.push_back(std::move(host));
    read_roles(table);
    goose_.add_host(table);
    table.reject_unknown_keys();
  }

  void read_roles(const TomlTable& table) {
    const auto host_index = static_cast<std::uint32_t>(deployment_.hosts.size() - 1);
    std::vector<NodeId>& nodes = deployment_.hosts.back().nodes;
    const std::vector<std::string> substations = table.get_strings("substations");
    for (const std::string& name : table.get_strings("roles")) {
      const std::optional<Role> role = parse_role(to_lower_case(name));
      if (!role || role == Role::bus || role == Role::devices || role == Role::meter) {
        table.throw_error("roles", fmt::format("a role must be plant, store, coordinator, "
                                               "concentrator or relay, got \"{}\"",
                                               name));
      }
      if (role != Role::relay) {
        nodes.push_back({*role, deployment_.count_nodes(*role)});
      } else if (substations.empty()) {
        sharing_hosts_.push_back(host_index);
      }
    }
    for (const std::string& name : substations) {
      const auto bus = find_by_name<std::size_t>(deployment_.grid->buses, name);
      if (!bus || bus_hosts_[*bus]) {
        table.throw_error("substations", fmt::format("substation \"{}\" {}", name,
                                                     bus ? "already has a host" : "is unknown"));
      }
      bus_hosts_[*bus] = host_index;
    }
  }

  void check_server_counts() const {
    const auto check_count = [&](Role role, bool is_valid, std::string_view expected) {
      if (!is_valid) {
        root_.throw_error("host",
                          fmt::format("the hosts must have the role {} {}, got {}", to_string(role),
                                      expected, deployment_.count_nodes(role)));
      }
    };
    const std::uint32_t store_count = deployment_.count_nodes(Role::store);
    check_count(Role::plant,
                deployment_.count_nodes(Role::plant) == (point_map_path_.empty() ? 1 : 0),
                "once without the key points, and never with it");
    check_count(Role::store, store_count == 3 || store_count == 5, "3 or 5 times");
    for (const Role role : {Role::coordinator, Role::concentrator}) {
      const std::uint32_t count = deployment_.count_nodes(role);
      check_count(role, count >= min_server_count && count <= max_server_count,
                  fmt::format("{} to {} times", min_server_count, max_server_count));
    }
  }

  void keep_shared_substations() {
    const std::vector<Feeder>& feeders = deployment_.grid->feeders;
    for (const std::uint32_t host_index : sharing_hosts_) {
      const HostPlan* host = previous_.find_host(deployment_.hosts[host_index].name);
      for (const NodeId node : host != nullptr ? host->nodes : std::vector<NodeId>()) {
        if (node.role == Role::relay && node.index < feeders.size()) {
          auto& bus_host = bus_hosts_[to_index(feeders[node.index].bus)];
          bus_host = bus_host.value_or(host_index);
        }
      }
    }
  }

  /// Substations that no host names go to the other relay hosts, in equal consecutive shares.
  void assign_relays() {
    const Grid& grid = *deployment_.grid;
    const std::size_t shared_count = std::ranges::count_if(
        grid.feeders, [&](const Feeder& feeder) { return !bus_hosts_[to_index(feeder.bus)]; });
    std::size_t assigned_count = 0;
    for (const Substation& substation : grid.substations) {
      if (std::ranges::all_of(substation.feeders,
                              [&](FeederId feeder) { return grid[feeder].is_retired; })) {
        continue;
      }
      std::optional<std::uint32_t> host_index = bus_hosts_[to_index(substation.bus)];
      if (!host_index) {
        if (sharing_hosts_.empty()) {
          root_.throw_error("host", fmt::format("no host runs the relays of substation \"{}\"",
                                                grid[substation.bus].name));
        }
        host_index = sharing_hosts_[assigned_count * sharing_hosts_.size() / shared_count];
        assigned_count += substation.feeders.size();
      }
      for (const FeederId feeder : substation.feeders) {
        if (!grid[feeder].is_retired) {
          deployment_.hosts[*host_index].nodes.push_back(to_node(feeder));
        }
      }
    }
  }

  /// A meter runs with its substation's relays. At a bus with none, it runs on the host that names
  /// the bus, or else with the first relay.
  void add_meter(UnitId unit) {
    const std::vector<FeederId> relays = list_link_relays(*deployment_.grid, unit);
    std::vector<HostPlan>& hosts = deployment_.hosts;
    auto host = std::ranges::find_if(hosts, [&](const HostPlan& candidate) {
      return relays.empty() ? candidate.has_role(Role::relay)
                            : std::ranges::count(candidate.nodes, to_node(relays.front())) > 0;
    });
    const std::optional<std::uint32_t> bus_host =
        bus_hosts_[to_index((*deployment_.grid)[unit].bus)];
    hosts.at(bus_host.value_or(host - hosts.begin())).nodes.push_back(to_node(unit));
  }

  /// A host without relays or meters needs only the sample clock, from the plant or one bus node.
  void add_bus_nodes() {
    for (HostPlan& host : deployment_.hosts) {
      const std::size_t clock_node_count = host.has_role(Role::plant) ? 0 : 1;
      const std::size_t node_count = host.needs_samples() ? lane_count : clock_node_count;
      for (std::uint32_t lane = 0; lane < node_count; ++lane) {
        host.nodes.push_back({Role::bus, get_lane_node_index(host.index, lane)});
      }
      // Meters take the last ports, so every other node has the same port with and without them.
      std::stable_partition(host.nodes.begin(), host.nodes.end(),
                            [](NodeId node) { return node.role != Role::meter; });
    }
  }

  void connect_devices() {
    for (const char* key : {"testbed", "fault_injection", "relay_count", "dispatch"}) {
      if (root_.contains(key)) {
        root_.throw_error(key,
                          fmt::format("{} is for the simulated plant, and excludes points", key));
      }
    }
    SystemOptions& options = deployment_.options;
    options.start_in_shadow = true;
    if (!root_.get_table("system").contains("frame_latency_s")) {
      // The limit of a P-class PMU, whose filter is no shorter at a higher rate.
      options.frame_latency_s = 2 / std::min(options.frames_per_s, options.nominal_hz);
    }
    deployment_.point_map = read_file(point_map_path_);
    PointRows rows{parse_point_map(deployment_.point_map, point_map_path_, *deployment_.grid)};
    if (!unit_point_map_path_.empty() &&
        root_.get_table("system").get_boolean("unit_meters", true)) {
      deployment_.unit_point_map = read_file(unit_point_map_path_);
      rows.units =
          parse_unit_point_map(deployment_.unit_point_map, unit_point_map_path_, *deployment_.grid);
    }
    options.unit_meters = !rows.units.empty();
    for (const Unit& unit : deployment_.grid->units) {
      if (unit.control != UnitControl::none &&
          std::ranges::count(rows.units, unit.name, &UnitPoints::unit_name) == 0) {
        throw InputError("unit {} has armed_for in units.csv, so it needs a row in unit_points",
                         unit.name);
      }
    }
    for (const UnitPoints& row : rows.units) {
      add_meter(row.unit);
    }
    std::vector<PointRows> host_rows;
    for (std::uint32_t index = 0; index < deployment_.hosts.size(); ++index) {
      std::vector<NodeId>& nodes = deployment_.hosts[index].nodes;
      try {
        host_rows.push_back(select_host_points(rows, nodes));
      } catch (const InputError& error) {
        tables_[index].throw_error("name", error.what());
      }
      const std::uint32_t host_index = deployment_.hosts[index].index;
      nodes.push_back({Role::devices, get_lane_node_index(host_index, 0)});
      if (deployment_.hosts[index].needs_samples()) {
        nodes.push_back({Role::devices, get_lane_node_index(host_index, 1)});  // A standby.
      }
    }
    goose_.configure_hosts(host_rows, deployment_);
  }

  void check_ports() const {
    for (std::size_t index = 0; index < tables_.size(); ++index) {
      const HostPlan& host = deployment_.hosts[index];
      const std::size_t end_port = host.first_port + host.count_ports();
      const bool has_overlap = std::any_of(
          deployment_.hosts.begin(), deployment_.hosts.begin() + index, [&](const HostPlan& other) {
            return other.address == host.address && other.first_port < end_port &&
                   host.first_port < other.first_port + other.count_ports();
          });
      if (end_port > 65536 || has_overlap) {
        tables_[index].throw_error(
            "first_port", fmt::format("ports {} to {} {}", host.first_port, end_port - 1,
                                      has_overlap ? "overlap another host's" : "exceed 65535"));
      }
    }
  }

  std::filesystem::path path_;
  const Deployment& previous_;
  TomlTable root_;
  std::vector<TomlTable> tables_;
  GoosePlanner goose_;
  Deployment deployment_;
  std::filesystem::path point_map_path_;
  std::filesystem::path unit_point_map_path_;
  std::vector<std::optional<std::uint32_t>> bus_hosts_;
  std::vector<std::uint32_t> sharing_hosts_;
};

}  // namespace

std::uint16_t get_port_count(Role role) {
  return role == Role::relay || role == Role::meter ? 1 : server_port_count;
}

std::map<NodeId, std::size_t> HostPlan::assign_ports() const {
  std::map<NodeId, std::size_t> ports(kept_ports.begin(), kept_ports.end());
  std::map<std::size_t, std::size_t> kept_ranges;
  for (const auto& [node, port] : kept_ports) {
    kept_ranges[port] = port + get_port_count(node.role);
  }
  auto range = kept_ranges.begin();
  std::size_t port = first_port + 1;
  for (const NodeId node : nodes) {
    if (kept_ports.contains(node)) {
      continue;
    }
    for (; range != kept_ranges.end() && range->first < port + get_port_count(node.role); ++range) {
      port = range->second;
    }
    ports[node] = port;
    port += get_port_count(node.role);
  }
  return ports;
}

bool HostPlan::has_role(Role role) const {
  return std::ranges::find(nodes, role, &NodeId::role) != nodes.end();
}

std::size_t HostPlan::count_ports() const {
  std::size_t end_port = first_port + 1;
  for (const auto& [node, port] : assign_ports()) {
    end_port = std::max(end_port, port + get_port_count(node.role));
  }
  return end_port - first_port;
}

const HostPlan* Deployment::find_host(std::string_view name) const {
  const auto host = std::ranges::find(hosts, name, &HostPlan::name);
  return host != hosts.end() ? &*host : nullptr;
}

std::uint32_t Deployment::count_nodes(Role role) const {
  std::uint32_t count = 0;
  for (const HostPlan& host : hosts) {
    count += std::ranges::count(host.nodes, role, &NodeId::role);
  }
  return count;
}

Deployment load_deployment(const std::filesystem::path& path, const Deployment& previous) {
  return DeploymentReader(path, previous).read_deployment();
}

}  // namespace zomara
