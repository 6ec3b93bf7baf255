#pragma once

#include <map>

#include "common/config/host_config.hpp"
#include "common/protocol/keys.hpp"
#include "common/protocol/token.hpp"
#include "ops/deployment/certificate_authority.hpp"

namespace zomara {

inline constexpr std::string_view authority_file_name = "authority.pem";

/// Step 1 distributes new keys, step 2 sends with them, and step 3 revokes the old ones.
inline constexpr std::uint32_t rotation_step_count = 3;

struct NodeSecrets {
  KeyPair keys = derive_key_pair(generate_key_seed());
  /// Written only during a rotation.
  std::optional<KeyPair> alternate_keys;
};

struct HostSecrets {
  std::filesystem::path runtime_directory = "/dev/shm/zomara-" + generate_token(8);
  std::map<NodeId, NodeSecrets> nodes;
};

/// All that is random in a deployment. A default value is newly generated, so a host, node or
/// account that the previous revision lacks gets its own secrets.
struct DeploymentSecrets {
  std::uint32_t revision = 1;
  std::vector<std::string> revision_ids;  ///< As in `HostConfig`.
  std::uint32_t key_step = 0;             ///< As in `HostConfig`.
  std::map<std::string, HostSecrets> hosts;
  std::map<std::string, std::string> tokens;  ///< By account.
  std::string control_token = generate_token();
  CertificateAuthority authority;
  std::optional<CertificateAuthority> alternate_authority;
  /// The previous revision, if its certificates are from `authority`.
  std::filesystem::path certificate_directory;

  /// Keeps the secrets of the hosts, nodes and accounts of `deployment`, and generates missing
  /// ones.
  void match_deployment(const Deployment& deployment);

  void advance_rotation();

  /// Writes the authorities' keys, which no host receives, below the deployment's `directory`.
  void save_authorities(const std::filesystem::path& directory) const;
};

/// Returns the secrets for the revision after `previous`, which was read from `directory`.
DeploymentSecrets load_secrets(const Deployment& previous, const std::filesystem::path& directory);

/// True if release 0.1.0 wrote the host's files. Its nodes cannot work with those of a later one.
bool is_from_first_release(const HostConfig& host);

}  // namespace zomara
