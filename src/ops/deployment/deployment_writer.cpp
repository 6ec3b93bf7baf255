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
#include "common/core/meter_link.hpp"
#include "common/core/unit_sample.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "devices/goose/configuration.hpp"
#include "devices/points/unit_points.hpp"
#include "ops/deployment/certificate_authority.hpp"
#include "relay/decision/fixed_stages.hpp"
#include "store/etcd/bootstrap.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

void create_private_directory(const fs::path& directory) {
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
}

class DeploymentWriter {
 public:
  DeploymentWriter(const Deployment& deployment, DeploymentData data,
                   const DeploymentSecrets& secrets)
      : deployment_(deployment),
        secrets_(secrets),
        data_(data),
        uses_https_(!Endpoint{deployment.hosts[0].address}.is_loopback()),
        stages_(assign_fixed_stages(*deployment.grid, deployment.options)),
        server_counts_{deployment.count_nodes(Role::concentrator),
                       deployment.count_nodes(Role::coordinator),
                       deployment.count_nodes(Role::store)} {
    for (const HostPlan& host : deployment.hosts) {
      control_endpoints_.push_back({host.address, host.first_port});
      for (const auto& [node, port] : host.assign_ports()) {
        const auto& [keys, alternate_keys] = secrets.hosts.at(host.name).nodes.at(node);
        peers_.push_back(
            {node, keys.public_key, host.index, host.address, static_cast<std::uint16_t>(port)});
        if (alternate_keys) {
          peers_.back().alternate_public_key = alternate_keys->public_key;
        }
      }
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
                    .runtime_directory = secrets_.hosts.at(plan.name).runtime_directory,
                    .revision = secrets_.revision,
                    .revision_ids = secrets_.revision_ids,
                    .key_step = secrets_.key_step,
                    .has_fault_injection = deployment_.has_fault_injection,
                    .is_testbed = deployment_.is_testbed,
                    .is_temporary = deployment_.is_temporary,
                    .host_index = host_index,
                    .control_endpoints = control_endpoints_,
                    .control_token = deployment_.has_fault_injection ? secrets_.control_token : ""};
    for (const Endpoint& endpoint : api_endpoints_) {
      host.console_urls.push_back(format_api_url(endpoint));
    }
    create_private_directory(directory);
    create_private_directory(directory / "nodes");
    write_trusted_authorities(directory);
    copy_grid_files(deployment_.grid_directory, directory / "grid");
    if (!deployment_.point_map.empty()) {
      write_file(directory / "grid" / point_map_file_name, deployment_.point_map);
    }
    if (!deployment_.unit_point_map.empty()) {
      write_file(directory / "grid" / unit_point_map_file_name, deployment_.unit_point_map);
    }
    if (!plan.goose_configuration.empty()) {
      write_file(directory / "grid" / goose_configuration_file_name, plan.goose_configuration);
    }
    if (uses_https_ && host.has_fault_injection) {
      host.tls = {directory / authority_file_name, directory / "host.pem", directory / "host.key"};
      write_certificate(plan.name, host, *host.tls);
    }
    for (const NodeId node : plan.nodes) {
      write_node(node, host);
    }
    if (!host.is_testbed) {
      create_host_data(host,
                       "seed = 1\nduration_s = 1\n" +
                           format_string_field("dispatch", deployment_.dispatch) +
                           format_system_options(deployment_.options),
                       data_);
    }
    save_host_config(host);
  }

  void write_client(const fs::path& directory) const {
    create_private_directory(directory);
    if (uses_https_) {
      write_trusted_authorities(directory);
    }
    for (const auto& [name, token] : secrets_.tokens) {
      write_client_file(directory / (name + ".toml"), token);
    }
    if (deployment_.oidc) {
      write_client_file(directory / (std::string(oidc_client_name) + ".toml"), "");
    }
  }

 private:
  void write_trusted_authorities(const fs::path& directory) const {
    const auto& alternate = secrets_.alternate_authority;
    write_file(directory / authority_file_name,
               secrets_.authority.get_certificate_pem() +
                   (alternate ? alternate->get_certificate_pem() : ""));
  }

  /// Keeps the previous revision's certificate, because a new one restarts the node.
  void write_certificate(const std::string& name, const HostConfig& host,
                         const TlsFiles& files) const {
    const auto get_previous_path = [&](const fs::path& path) {
      return secrets_.certificate_directory / host.name / path.lexically_relative(host.directory);
    };
    const HostPlan& plan = deployment_.hosts[host.host_index];
    const fs::path previous_path = get_previous_path(files.certificate);
    if (secrets_.certificate_directory.empty() || !fs::exists(previous_path) ||
        secrets_.authority.should_reissue(previous_path, plan)) {
      return secrets_.authority.issue_certificate(name, plan, files);
    }
    for (const fs::path& path : {files.certificate, files.private_key}) {
      fs::copy_file(get_previous_path(path), path);
    }
  }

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
    const NodeSecrets& secrets = secrets_.hosts.at(host.name).nodes.at(node);
    NodeConfig config{.self = get_peer(node),
                      .keys = secrets.keys,
                      .alternate_keys = secrets.alternate_keys,
                      .server_counts = server_counts_,
                      .options = deployment_.options,
                      .data_directory = host.get_data_directory(node),
                      .runtime_directory = host.runtime_directory,
                      .has_fault_injection = host.has_fault_injection};
    if (node.role == Role::relay) {
      configure_relay(config, host);
    } else if (node.role == Role::meter) {
      configure_meter(config);
    } else {
      configure_server(config, host);
    }
    save_node_config(config, host.get_node_file(node));
    // The scenario runner and `zomara fail` work from the plant's host.
    if (node.role == Role::plant && host.has_fault_injection) {
      write_client_file(host.directory / operator_file_name,
                        secrets_.tokens.at(default_operator_name));
    }
  }

  void configure_relay(NodeConfig& config, const HostConfig& host) const {
    const Feeder& feeder = deployment_.grid->feeders[config.self.id.index];
    config.peers = relay_peers_;
    for (const NodeId node : host.nodes) {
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

  void configure_meter(NodeConfig& config) const {
    const auto unit = to_id<UnitId>(config.self.id.index);
    std::ranges::copy_if(relay_peers_, std::back_inserter(config.peers),
                         [](const Peer& peer) { return peer.id.role == Role::concentrator; });
    config.options = {};  // It uses none, so a change of them need not restart it.
    config.max_terminal_mva = get_max_terminal_mva((*deployment_.grid)[unit]);
    config.accepts_commands = (*deployment_.grid)[unit].control != UnitControl::none;
    const Grid& grid = *deployment_.grid;
    const std::vector<FeederId> link_relays = list_link_relays(grid, unit);
    if (!link_relays.empty()) {
      config.substation_feeders = {grid[grid[link_relays.front()].substation].feeders.front()};
    }
    if (config.has_fault_injection) {
      for (const FeederId feeder : link_relays) {
        config.link_relays.push_back(to_node(feeder));
      }
    }
  }

  void configure_server(NodeConfig& config, const HostConfig& host) const {
    const NodeId node = config.self.id;
    // Only these roles address every relay. Each relay host has a bus node, so listing them all
    // there would grow with the square of the fleet.
    const bool lists_all_relays = node.role == Role::concentrator || node.role == Role::plant;
    std::ranges::copy_if(peers_, std::back_inserter(config.peers), [&](const Peer& peer) {
      const bool is_local_only =
          peer.id.role == Role::relay ||
          (peer.id.role == Role::meter && node.role != Role::coordinator) ||
          ((peer.id.role == Role::bus || peer.id.role == Role::devices) && node.role == Role::bus);
      return lists_all_relays || !is_local_only || peer.host_index == config.self.host_index;
    });
    config.grid_directory = host.directory / "grid";
    config.relay_count = deployment_.relay_count;
    // On a testbed, the scenario runner finds the store's leader with the plant's certificate.
    const bool uses_store = node.role == Role::store || node.role == Role::coordinator ||
                            (node.role == Role::plant && host.is_testbed);
    if (uses_store || (uses_https_ && node.role != Role::bus && node.role != Role::devices)) {
      config.tls = {host.directory / authority_file_name, host.get_node_file(node, ".pem"),
                    host.get_node_file(node, ".key")};
      write_certificate(to_string(node), host, *config.tls);
    }
    if (node.role == Role::coordinator) {
      for (const auto& [name, role] : deployment_.accounts) {
        config.accounts.push_back(make_account(name, role, secrets_.tokens.at(name)));
      }
      config.webhook = deployment_.webhook;
      config.oidc = deployment_.oidc;
      if (deployment_.iec104) {
        config.iec104 = deployment_.iec104->make_config(node, secrets_.tokens);
      }
    } else if (node.role == Role::plant) {
      config.control_token = host.control_token;
    }
  }

  const Deployment& deployment_;
  const DeploymentSecrets& secrets_;
  DeploymentData data_;
  bool uses_https_;
  std::vector<std::optional<FixedStage>> stages_;
  ServerCounts server_counts_;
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

void create_host_data(const HostConfig& host, std::string_view plant_settings,
                      DeploymentData data) {
  for (const NodeId node : host.nodes) {
    // `zomara up` takes a gateway's directory as evidence that real devices wrote the host's data.
    if (node.role == Role::devices || (data == DeploymentData::omit && node.role != Role::plant)) {
      continue;
    }
    const fs::path directory = host.get_data_directory(node);
    fs::create_directories(directory);
    if (node.role == Role::store) {
      bootstrap_store_member(directory);
    } else if (node.role == Role::plant) {
      write_durable_file(directory / plant_settings_file_name, plant_settings);
    }
  }
}

void write_deployment(const Deployment& deployment, const fs::path& output_directory,
                      DeploymentData data, DeploymentSecrets secrets) {
  if (fs::exists(output_directory) && !fs::is_empty(output_directory)) {
    throw InputError("{}: the output directory is not empty", output_directory.string());
  }
  const fs::path target =
      fs::weakly_canonical(fs::absolute(output_directory) / "file").parent_path();
  const fs::path staging_directory = target.string() + '.' + generate_token(4);
  try {
    create_private_directory(staging_directory);
    secrets.match_deployment(deployment);
    const DeploymentWriter writer(deployment, data, secrets);
    if (deployment.is_temporary) {
      // The host removes its own directory, so that directory must be the whole deployment.
      writer.write_host(0, staging_directory);
    } else {
      for (std::uint32_t index = 0; index < deployment.hosts.size(); ++index) {
        writer.write_host(index, staging_directory / deployment.hosts[index].name);
      }
      writer.write_client(staging_directory / "client");
      secrets.save_authorities(staging_directory);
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
