#include "ops/deployment/secrets.hpp"

#include <utility>

#include "common/config/client_config.hpp"
#include "common/config/fields.hpp"
#include "common/config/node_config.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

TlsFiles get_authority_files(const fs::path& directory, const std::string& name) {
  return {.certificate = directory / "authority" / (name + ".pem"),
          .private_key = directory / "authority" / (name + ".key")};
}

template <typename Visitor>
void visit_nodes(DeploymentSecrets& secrets, const Visitor& visit_node) {
  for (auto& [name, host] : secrets.hosts) {
    for (auto& [id, node] : host.nodes) {
      visit_node(node);
    }
  }
}

void generate_alternate_keys(NodeSecrets& node) {
  if (!node.alternate_keys) {
    node.alternate_keys = derive_key_pair(generate_key_seed());
  }
}

}  // namespace

void DeploymentSecrets::match_deployment(const Deployment& deployment) {
  auto previous_hosts = std::exchange(hosts, {});
  for (const HostPlan& plan : deployment.hosts) {
    HostSecrets& previous = previous_hosts[plan.name];
    HostSecrets& host = hosts[plan.name] = {previous.runtime_directory};
    for (const NodeId node : plan.nodes) {
      host.nodes.emplace(node, previous.nodes[node]);
    }
  }
  if (alternate_authority) {
    visit_nodes(*this, generate_alternate_keys);
  }
  auto previous_tokens = std::exchange(tokens, {});
  for (const AccountPlan& account : deployment.accounts) {
    tokens.insert(*previous_tokens.try_emplace(account.name, generate_token()).first);
  }
}

void DeploymentSecrets::advance_rotation() {
  switch (++key_step % rotation_step_count) {
    case 1:
      alternate_authority.emplace();
      return visit_nodes(*this, generate_alternate_keys);
    case 2:
      std::swap(authority, alternate_authority.value());
      certificate_directory.clear();
      return visit_nodes(
          *this, [](NodeSecrets& node) { std::swap(node.keys, node.alternate_keys.value()); });
    default:
      alternate_authority.reset();
      return visit_nodes(*this, [](NodeSecrets& node) { node.alternate_keys.reset(); });
  }
}

void DeploymentSecrets::save_authorities(const fs::path& directory) const {
  fs::create_directory(directory / "authority", directory);
  authority.save_files(get_authority_files(directory, "current"));
  if (alternate_authority) {
    alternate_authority->save_files(get_authority_files(directory, "alternate"));
  }
}

bool is_from_first_release(const HostConfig& host) {
  return !load_private_config(host.directory / host_file_name).contains("revision");
}

DeploymentSecrets load_secrets(const Deployment& previous, const fs::path& directory) {
  DeploymentSecrets secrets{.certificate_directory = directory};
  for (const HostPlan& plan : previous.hosts) {
    const HostConfig config = load_host_config(directory / plan.name);
    secrets.revision = config.revision + 1;
    secrets.revision_ids = config.revision_ids;
    secrets.key_step = config.key_step;
    secrets.control_token = config.control_token;
    HostSecrets& host = secrets.hosts[plan.name] = {config.runtime_directory};
    if (is_from_first_release(config)) {
      continue;  // New keys shut out any host that still runs it.
    }
    for (const NodeId node : plan.nodes) {
      const NodeConfig identity = load_node_identity(config.get_node_file(node));
      host.nodes.emplace(node, NodeSecrets{identity.keys, identity.alternate_keys});
    }
  }
  secrets.revision_ids.push_back(generate_token(8));
  for (const fs::directory_entry& entry : fs::directory_iterator(directory / "client")) {
    if (entry.path().extension() == ".toml") {
      secrets.tokens[entry.path().stem()] = load_client_config(entry.path()).token;
    }
  }
  std::erase_if(secrets.tokens, [](const auto& entry) { return entry.second.empty(); });
  TlsFiles files = get_authority_files(directory, "current");
  if (secrets.key_step == 0 && !fs::exists(files.certificate)) {  // Release 0.1.0 kept no key.
    files.certificate = directory / previous.hosts.front().name / authority_file_name;
  }
  secrets.authority = CertificateAuthority(files);
  if (secrets.key_step % rotation_step_count != 0) {
    secrets.alternate_authority.emplace(get_authority_files(directory, "alternate"));
  }
  return secrets;
}

}  // namespace zomara
