#include "common/config/node_config.hpp"

#include <fmt/format.h>

#include "common/config/fields.hpp"
#include "common/core/grid.hpp"
#include "common/input/system_options.hpp"

namespace zomara {
namespace {

Peer read_peer(const TomlTable& table) {
  Peer peer{.id = read_node_field(table, "id"),
            .host_index = static_cast<std::uint32_t>(table.get_integer("host_index", {0, 65535})),
            .address = table.get_string("address"),
            .first_port = static_cast<std::uint16_t>(table.get_integer("first_port", {0, 65535}))};
  read_hex_field(table, "public_key", peer.public_key);
  if (table.contains("alternate_public_key")) {
    read_hex_field(table, "alternate_public_key", peer.alternate_public_key.emplace());
  }
  return peer;
}

std::string format_peer(const Peer& peer) {
  std::string text = fmt::format(
      "id = \"{}\"\npublic_key = \"{}\"\nhost_index = {}\naddress = \"{}\"\nfirst_port = {}\n",
      to_string(peer.id), encode_hex(peer.public_key), peer.host_index, peer.address,
      peer.first_port);
  if (peer.alternate_public_key) {
    text += format_string_field("alternate_public_key", encode_hex(*peer.alternate_public_key));
  }
  return text;
}

void read_secret_keys(const TomlTable& root, NodeConfig& config) {
  config.keys.public_key = config.self.public_key;
  read_hex_field(root, "secret_key", config.keys.secret_key);
  if (config.self.alternate_public_key) {
    config.alternate_keys = {*config.self.alternate_public_key};
    read_hex_field(root, "alternate_secret_key", config.alternate_keys->secret_key);
  }
}

void read_substation_field(const TomlTable& root, NodeConfig& config) {
  for (const NodeId relay : read_nodes_field(root, "substation_relays")) {
    config.substation_feeders.push_back(to_id<FeederId>(relay.index));
  }
}

void read_relay_fields(const TomlTable& root, NodeConfig& config) {
  read_substation_field(root, config);
  config.is_sheddable = root.get_boolean("sheddable");
  if (root.contains("fallback_hz")) {
    config.fallback_hz = root.get_number("fallback_hz", {30, 70});
    config.fallback_delay_s = root.get_number("fallback_delay_s", {0, 600});
    config.is_fallback_compensated = root.get_boolean("fallback_compensated", false);
  }
}

std::string format_substation_field(const NodeConfig& config) {
  std::vector<NodeId> relays;
  relays.reserve(config.substation_feeders.size());
  for (const FeederId feeder : config.substation_feeders) {
    relays.push_back(to_node(feeder));
  }
  return format_nodes_field("substation_relays", relays);
}

std::string format_relay_fields(const NodeConfig& config) {
  std::string text = format_substation_field(config);
  text += fmt::format("sheddable = {}\n", config.is_sheddable);
  if (config.fallback_hz) {
    text += fmt::format("fallback_hz = {}\nfallback_delay_s = {}\n", *config.fallback_hz,
                        config.fallback_delay_s);
    text += fmt::format("fallback_compensated = {}\n", config.is_fallback_compensated);
  }
  return text;
}

std::vector<Account> read_accounts(const TomlTable& root) {
  std::vector<Account> accounts;
  for (const TomlTable& table : root.get_tables("account")) {
    accounts.push_back(
        {table.get_string("name"), to_id<Access>(table.get_choice("role", account_role_names))});
    read_hex_field(table, "token_sha256", accounts.back().token_hash);
    table.reject_unknown_keys();
  }
  // Release 0.1.0 stored one token for each role.
  for (const Access role : {Access::operator_role, Access::viewer}) {
    const std::string name(account_role_names.at(to_index(role)));
    if (root.contains(name + "_token")) {
      accounts.push_back(make_account(name, role, root.get_string(name + "_token")));
    }
  }
  return accounts;
}

}  // namespace

NodeConfig load_node_config(const std::filesystem::path& path) {
  const TomlTable root = load_private_config(path);
  const auto read_count = [&](std::string_view key) {
    return static_cast<std::uint32_t>(root.get_integer(key, {0, max_feeder_count}));
  };
  NodeConfig config{
      .self = read_peer(root),
      .server_counts = {read_count("concentrator_count"), read_count("coordinator_count"),
                        read_count("store_count")},
      // An update of the programs alone must not turn wiring on for an earlier release's file.
      .options = read_system_options(root, WiringDefault::off),
      .data_directory = read_path_field(root, "data_directory", path),
      .runtime_directory = root.get_string("runtime_directory"),
      .has_fault_injection = root.get_boolean("fault_injection"),
      .grid_directory = read_path_field(root, "grid_directory", path),
      .relay_count = read_count("relay_count"),
      .tls = read_tls_fields(root, path),
      .accounts = read_accounts(root),
      .control_token = root.get_string("control_token", root.get_string("operator_token", "")),
  };
  read_secret_keys(root, config);
  if (config.self.id.role == Role::relay) {
    read_relay_fields(root, config);
  } else if (config.self.id.role == Role::meter) {
    config.link_relays = read_nodes_field(root, "link_relays");
    read_substation_field(root, config);
    config.max_terminal_mva = root.get_number("max_terminal_mva", {0, 1e9});
    config.accepts_commands =
        root.contains("accepts_commands") && root.get_boolean("accepts_commands");
  }
  if (root.contains("iec104")) {
    config.iec104 = read_iec104_config(root.get_table("iec104"));
  }
  if (root.contains("webhook")) {
    config.webhook = read_webhook_config(root.get_table("webhook"), path);
  }
  if (root.contains("oidc")) {
    config.oidc = read_oidc_config(root.get_table("oidc"), path);
  }
  for (const TomlTable& table : root.get_tables("peer")) {
    config.peers.push_back(read_peer(table));
    table.reject_unknown_keys();
  }
  root.reject_unknown_keys();
  return config;
}

NodeConfig load_node_identity(const std::filesystem::path& path) {
  const TomlTable root = load_private_config(path);
  NodeConfig config{.self = read_peer(root)};
  config.relay_count = root.get_integer("relay_count", {0, max_feeder_count});
  read_secret_keys(root, config);
  return config;
}

std::string format_node_config(const NodeConfig& config, const std::filesystem::path& path) {
  std::string text = format_peer(config.self);
  text += format_string_field("secret_key", encode_hex(config.keys.secret_key));
  if (config.alternate_keys) {
    text +=
        format_string_field("alternate_secret_key", encode_hex(config.alternate_keys->secret_key));
  }
  text += fmt::format(
      "concentrator_count = {}\ncoordinator_count = {}\nstore_count = {}\nrelay_count = {}\n"
      "fault_injection = {}\n",
      config.server_counts.concentrator_count, config.server_counts.coordinator_count,
      config.server_counts.store_count, config.relay_count, config.has_fault_injection);
  text += format_path_field("data_directory", config.data_directory, path);
  text += format_path_field("grid_directory", config.grid_directory, path);
  text += format_string_field("runtime_directory", config.runtime_directory.string());
  text += format_tls_fields(config.tls, path);
  if (!config.control_token.empty()) {
    text += format_string_field("control_token", config.control_token);
  }
  if (config.self.id.role == Role::relay) {
    text += format_relay_fields(config);
  } else if (config.self.id.role == Role::meter) {
    text += format_nodes_field("link_relays", config.link_relays);
    text += format_substation_field(config);
    text += fmt::format("max_terminal_mva = {}\n", config.max_terminal_mva);
    text += config.accepts_commands ? "accepts_commands = true\n" : "";
  }
  text += format_system_options(config.options, WiringDefault::off);
  if (config.iec104) {
    text += format_iec104_config(*config.iec104);
  }
  if (config.webhook) {
    text += format_webhook_config(*config.webhook);
  }
  if (config.oidc) {
    text += format_oidc_config(*config.oidc);
  }
  for (const Account& account : config.accounts) {
    text += "\n[[account]]\n" + format_string_field("name", account.name) +
            format_string_field("role", account_role_names.at(to_index(account.role))) +
            format_string_field("token_sha256", encode_hex(account.token_hash));
  }
  for (const Peer& peer : config.peers) {
    text += "\n[[peer]]\n" + format_peer(peer);
  }
  return text;
}

void save_node_config(const NodeConfig& config, const std::filesystem::path& path) {
  save_private_config(path, format_node_config(config, path));
}

}  // namespace zomara
