#include "ops/deployment/deployment_writer.hpp"

#include <fcntl.h>

#include <algorithm>
#include <map>

#include "common/config/client_config.hpp"
#include "common/config/fields.hpp"
#include "common/config/host_config.hpp"
#include "common/config/node_config.hpp"
#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "devices/points/point_map.hpp"
#include "ops/deployment/certificate_authority.hpp"
#include "relay/decision/fixed_stages.hpp"
#include "store/etcd/bootstrap.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view authority_file_name = "authority.pem";

void create_private_directory(const fs::path& directory) {
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
}

class DeploymentWriter {
 public:
  DeploymentWriter(const Deployment& deployment, DeploymentData data)
      : deployment_(deployment),
        data_(data),
        uses_https_(!Endpoint{deployment.hosts[0].address}.is_loopback()),
        stages_(assign_fixed_stages(*deployment.grid, deployment.options)),
        server_counts_{deployment.count_nodes(Role::concentrator),
                       deployment.count_nodes(Role::coordinator),
                       deployment.count_nodes(Role::store)} {
    for (std::uint32_t host_index = 0; host_index < deployment.hosts.size(); ++host_index) {
      const HostPlan& host = deployment.hosts[host_index];
      control_endpoints_.push_back({host.address, host.first_port});
      std::uint16_t port = host.first_port + 1;
      for (const NodeId node : host.nodes) {
        keys_[node] = derive_key_pair(generate_key_seed());
        peers_.push_back({node, keys_[node].public_key, host_index, host.address, port});
        port += get_port_count(node.role);
      }
    }
    for (const AccountPlan& account : deployment.accounts) {
      tokens_[account.name] = generate_token();
    }
    std::ranges::sort(peers_, {}, &Peer::id);
    for (const Peer& peer : peers_) {
      if (peer.id.role == Role::concentrator || peer.id.role == Role::coordinator) {
        relay_peers_.push_back(peer);
      }
      if (peer.id.role == Role::coordinator) {
        api_endpoints_.push_back(peer.get_endpoint(http_port_offset));
      }
    }
  }

  void write_host(std::uint32_t host_index, const fs::path& directory) const {
    const HostPlan& plan = deployment_.hosts[host_index];
    HostConfig host{.directory = directory,
                    .name = plan.name,
                    .nodes = plan.nodes,
                    .runtime_directory = "/dev/shm/zomara-" + generate_token(8),
                    .has_fault_injection = deployment_.has_fault_injection,
                    .is_testbed = deployment_.is_testbed,
                    .is_temporary = deployment_.is_temporary,
                    .host_index = host_index,
                    .control_endpoints = control_endpoints_,
                    .control_token = deployment_.has_fault_injection ? control_token_ : ""};
    for (const Endpoint& endpoint : api_endpoints_) {
      host.console_urls.push_back(format_api_url(endpoint));
    }
    create_private_directory(directory);
    create_private_directory(directory / "nodes");
    authority_.write_certificate(directory / authority_file_name);
    copy_grid_files(deployment_.grid_directory, directory / "grid");
    if (!deployment_.point_map.empty()) {
      write_file(directory / "grid" / point_map_file_name, deployment_.point_map);
    }
    if (uses_https_ && host.has_fault_injection) {
      host.tls = {directory / authority_file_name, directory / "host.pem", directory / "host.key"};
      authority_.issue_certificate(plan.name, plan, *host.tls);
    }
    for (const NodeId node : plan.nodes) {
      write_node(node, host);
    }
    if (data_ == DeploymentData::create && !host.is_testbed) {
      create_host_data(host, "seed = 1\nduration_s = 1\n" +
                                 format_string_field("dispatch", deployment_.dispatch) +
                                 format_system_options(deployment_.options));
    }
    save_host_config(host);
  }

  void write_client(const fs::path& directory) const {
    create_private_directory(directory);
    if (uses_https_) {
      authority_.write_certificate(directory / authority_file_name);
    }
    for (const auto& [name, token] : tokens_) {
      write_client_file(directory / (name + ".toml"), token);
    }
  }

 private:
  void write_client_file(const fs::path& path, const std::string& token) const {
    ClientConfig client{.coordinators = api_endpoints_, .token = token};
    if (uses_https_) {
      client.tls = {path.parent_path() / authority_file_name};
    }
    save_client_config(client, path);
  }

  const Peer& get_peer(NodeId node) const {
    return *std::ranges::lower_bound(peers_, node, {}, &Peer::id);
  }

  void write_node(NodeId node, const HostConfig& host) const {
    NodeConfig config{.self = get_peer(node),
                      .keys = keys_.at(node),
                      .server_counts = server_counts_,
                      .options = deployment_.options,
                      .data_directory = host.get_data_directory(node),
                      .runtime_directory = host.runtime_directory,
                      .has_fault_injection = host.has_fault_injection};
    if (node.role == Role::relay) {
      configure_relay(config);
    } else {
      configure_server(config, host);
    }
    save_node_config(config, host.get_node_file(node));
    // The scenario runner and `zomara fail` work from the plant's host.
    if (node.role == Role::plant && host.has_fault_injection) {
      write_client_file(host.directory / operator_file_name, tokens_.at(default_operator_name));
    }
  }

  void configure_relay(NodeConfig& config) const {
    const Feeder& feeder = deployment_.grid->feeders[config.self.id.index];
    config.peers = relay_peers_;
    for (const NodeId node : deployment_.hosts[config.self.host_index].nodes) {
      if (node.role == Role::bus) {
        config.peers.push_back(get_peer(node));
      }
    }
    config.substation_feeders = (*deployment_.grid)[feeder.substation].feeders;
    config.is_sheddable = feeder.is_sheddable;
    if (const auto& stage = stages_[config.self.id.index]) {
      config.fallback_hz = stage->threshold_hz;
      config.fallback_delay_s = stage->delay_s;
    }
  }

  void configure_server(NodeConfig& config, const HostConfig& host) const {
    const NodeId node = config.self.id;
    // Only these roles address every relay. Each relay host has a bus node, so listing them all
    // there would grow with the square of the fleet.
    const bool lists_all_relays = node.role == Role::concentrator || node.role == Role::plant;
    std::ranges::copy_if(peers_, std::back_inserter(config.peers), [&](const Peer& peer) {
      return lists_all_relays || peer.id.role != Role::relay || peer.host_index == host.host_index;
    });
    config.grid_directory = host.directory / "grid";
    config.relay_count = deployment_.relay_count;
    // On a testbed, the scenario runner finds the store's leader with the plant's certificate.
    const bool uses_store = node.role == Role::store || node.role == Role::coordinator ||
                            (node.role == Role::plant && host.is_testbed);
    if (uses_store || (uses_https_ && node.role != Role::bus && node.role != Role::devices)) {
      config.tls = {host.directory / authority_file_name, host.get_node_file(node, ".pem"),
                    host.get_node_file(node, ".key")};
      authority_.issue_certificate(to_string(node), deployment_.hosts[host.host_index],
                                   *config.tls);
    }
    if (node.role == Role::coordinator) {
      for (const auto& [name, role] : deployment_.accounts) {
        config.accounts.push_back(make_account(name, role, tokens_.at(name)));
      }
    } else if (node.role == Role::plant) {
      config.control_token = control_token_;
    }
  }

  const Deployment& deployment_;
  DeploymentData data_;
  bool uses_https_;
  std::vector<std::optional<FixedStage>> stages_;
  ServerCounts server_counts_;
  CertificateAuthority authority_;
  std::map<std::string, std::string> tokens_;
  std::string control_token_ = generate_token();
  std::map<NodeId, KeyPair> keys_;
  std::vector<Peer> peers_;  ///< Sorted by id.
  std::vector<Peer> relay_peers_;
  std::vector<Endpoint> control_endpoints_;
  std::vector<Endpoint> api_endpoints_;
};

void sync_file_system(const fs::path& directory) {
  const FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (::syncfs(file.get()) != 0) {
    throw fs::filesystem_error("cannot sync", directory, {errno, std::generic_category()});
  }
}

}  // namespace

void create_host_data(const HostConfig& host, std::string_view plant_settings) {
  for (const NodeId node : host.nodes) {
    const fs::path directory = host.get_data_directory(node);
    fs::create_directories(directory);
    if (node.role == Role::store) {
      bootstrap_store_member(directory);
    } else if (node.role == Role::plant) {
      write_durable_file(directory / plant_settings_file_name, plant_settings);
    }
  }
}

std::string generate_token(std::size_t byte_count) {
  return encode_hex(generate_key_seed()).substr(0, 2 * byte_count);
}

void write_deployment(const Deployment& deployment, const fs::path& output_directory,
                      DeploymentData data) {
  if (fs::exists(output_directory) && !fs::is_empty(output_directory)) {
    throw InputError("{}: the output directory is not empty", output_directory.string());
  }
  const fs::path target =
      fs::weakly_canonical(fs::absolute(output_directory) / "file").parent_path();
  const fs::path staging_directory = target.string() + '.' + generate_token(4);
  try {
    create_private_directory(staging_directory);
    const DeploymentWriter writer(deployment, data);
    if (deployment.is_temporary) {
      // The host removes its own directory, so that directory must be the whole deployment.
      writer.write_host(0, staging_directory);
    } else {
      for (std::uint32_t index = 0; index < deployment.hosts.size(); ++index) {
        writer.write_host(index, staging_directory / deployment.hosts[index].name);
      }
      writer.write_client(staging_directory / "client");
      sync_file_system(staging_directory);
    }
    fs::rename(staging_directory, target);
  } catch (const std::exception&) {
    std::error_code ignored_error;
    fs::remove_all(staging_directory, ignored_error);
    throw;
  }
}

}  // namespace zomara
