#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/config/iec104_config.hpp"
#include "common/config/oidc_config.hpp"
#include "common/config/webhook_config.hpp"
#include "common/core/endpoint.hpp"
#include "common/core/ids.hpp"
#include "common/core/options.hpp"
#include "common/protocol/account.hpp"
#include "common/protocol/keys.hpp"

namespace zomara {

/// What other nodes know about a node. A port that the role does not use is 0.
struct Peer {
  NodeId id;
  PublicKey public_key{};
  std::uint32_t host_index = 0;
  std::string address;
  /// The first of the node's consecutive ports: one for a relay or a meter, and otherwise
  /// `server_port_count`.
  std::uint16_t first_port = 0;
  std::optional<PublicKey> alternate_public_key;  ///< See `NodeConfig::alternate_keys`.

  Endpoint get_endpoint(std::uint16_t port_offset = 0) const {
    return {address, static_cast<std::uint16_t>(first_port + port_offset)};
  }
};

inline constexpr std::uint16_t server_port_count = 10;

// Offsets from `Peer::first_port`. Store members and bus nodes define their own.
inline constexpr std::uint16_t control_port_offset = 0;  ///< UDP, every role.
inline constexpr std::uint16_t report_port_offset = 1;   ///< UDP, concentrators.
inline constexpr std::uint16_t http_port_offset = 2;     ///< TCP, coordinators and the plant.
inline constexpr std::uint16_t phasor_port_offset = 3;   ///< TCP, concentrators (IEEE C37.118.2).
inline constexpr std::uint16_t bus_port_offset = 4;      ///< UDP, the plant.

class ConfigUpdates;

/// The file nodes/ROLE-INDEX.toml, with the node's secrets. It is every daemon's only argument.
struct NodeConfig {
  Peer self;
  KeyPair keys;
  /// During a key rotation, the next or the previous keys. They are accepted, and not sent with.
  std::optional<KeyPair> alternate_keys;
  /// A relay lists the concentrators, the coordinators and its host's bus node. A meter lists
  /// the concentrators. Other nodes list every node, themselves too, but only concentrators and the
  /// plant list other hosts' relays, and only those and coordinators list other hosts' meters.
  std::vector<Peer> peers;
  ServerCounts server_counts;
  SystemOptions options;

  std::filesystem::path data_directory;  ///< The node's disk.
  /// The host's directory in shared memory. It holds the process bus and the link conditions.
  std::filesystem::path runtime_directory;
  /// True with the simulated plant: traffic then obeys the host's link conditions.
  bool has_fault_injection = false;

  /// For every role but relays and meters: pass both to `load_grid`.
  std::filesystem::path grid_directory;
  std::size_t relay_count = 0;

  /// For relays: the substation's feeders in breaker order, and the fixed stage if it has one.
  /// A meter has the first feeder of the substation whose link it shares, if any.
  std::vector<FeederId> substation_feeders;
  bool is_sheddable = true;
  std::optional<double> fallback_hz;
  double fallback_delay_s = 0;
  bool is_fallback_compensated = true;

  /// For meters: `list_link_relays` and `get_max_terminal_mva` of the unit.
  std::vector<NodeId> link_relays;
  double max_terminal_mva = 0;
  bool accepts_commands = false;  ///< The unit has `armed_for` in units.csv.

  /// Always for coordinators and store members; for concentrators and the plant off loopback. The
  /// certificate names the host's address and 127.0.0.1, and is for both server and client use.
  std::optional<TlsFiles> tls;
  std::vector<Account> accounts;         ///< For coordinators.
  std::optional<Iec104Config> iec104;    ///< For coordinators.
  std::optional<WebhookConfig> webhook;  ///< For coordinators.
  std::optional<OidcConfig> oidc;        ///< For coordinators.
  std::string control_token;             ///< For the plant.

  /// Later versions of the file, for `ConfigSubscription`. Null unless the node is a daemon.
  std::shared_ptr<ConfigUpdates> updates;

  /// What the node's listeners for clients use: no TLS on loopback.
  std::optional<TlsFiles> get_listener_tls() const {
    return self.get_endpoint().is_loopback() ? std::nullopt : tls;
  }
};

/// Throws `InputError` for a bad file, or for a secret that other users can read.
NodeConfig load_node_config(const std::filesystem::path& path);

/// Reads only `self`, the keys and `relay_count`, so it accepts another release's settings.
NodeConfig load_node_identity(const std::filesystem::path& path);

/// Returns the fields that `save_node_config` writes to `path`.
std::string format_node_config(const NodeConfig& config, const std::filesystem::path& path);

/// Writes `path` with mode 0600. Paths are stored relative to it, except `runtime_directory`.
void save_node_config(const NodeConfig& config, const std::filesystem::path& path);

}  // namespace zomara
