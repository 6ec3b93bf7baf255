#include "common/config/node_status.hpp"

#include <fstream>
#include <set>

#include <fmt/format.h>

#include "common/config/fields.hpp"
#include "common/input/files.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

std::string hash_text(std::string_view text) {
  const std::string hash = hash_content(text);
  return encode_hex({reinterpret_cast<const std::uint8_t*>(hash.data()), hash.size()});
}

fs::path get_status_path(const fs::path& runtime_directory, NodeId node) {
  return runtime_directory / fmt::format("status-1-{}", to_string(node));  // 1 is the format.
}

bool uses_store(Role role) { return role == Role::store || role == Role::coordinator; }

bool operates_devices(const NodeConfig& config) { return config.self.id.role == Role::devices; }

std::set<fs::path> list_startup_files(const NodeConfig& config) {
  const Role role = config.self.id.role;
  std::set<fs::path> paths;
  if (const auto tls = uses_store(role) ? config.tls : config.get_listener_tls()) {
    paths = {tls->authority, tls->certificate, tls->private_key};
  }
  if (config.grid_directory.empty()) {  // The built-in grid has no files.
    return paths;
  }
  if (role == Role::coordinator || role == Role::concentrator || role == Role::plant ||
      operates_devices(config)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(config.grid_directory)) {
      if (entry.path().extension() == ".csv" ||
          (operates_devices(config) && entry.path().extension() == ".json")) {
        paths.insert(entry.path());
      }
    }
  }
  return paths;
}

std::set<std::string> describe_startup_peers(const NodeConfig& config) {
  const Role role = config.self.id.role;
  const bool has_devices = operates_devices(config);
  std::set<std::string> facts;
  for (const Peer& peer : config.peers) {
    const bool is_local = peer.host_index == config.self.host_index;
    const bool is_local_relay = is_local && peer.id.role == Role::relay;
    if ((role == Role::coordinator && peer.id.role == role) ||
        (has_devices && (is_local_relay || (is_local && peer.id.role == Role::meter)))) {
      facts.insert(to_string(peer.id) + '=' + to_string(peer.get_endpoint()));
    } else if (role == Role::plant && (is_local_relay || !is_local)) {
      facts.emplace(is_local ? "local relays" : "remote hosts");
    }
  }
  return facts;
}

}  // namespace

std::string hash_startup_settings(const NodeConfig& config) {
  NodeConfig settings = config;
  settings.self = {.id = config.self.id,
                   .host_index = config.self.host_index,
                   .address = config.self.address,
                   .first_port = config.self.first_port};
  settings.keys = {};
  settings.alternate_keys.reset();
  settings.peers.clear();
  settings.accounts.clear();
  std::string text = fmt::format("{}{}", format_node_config(settings, config.data_directory),
                                 fmt::join(describe_startup_peers(config), ","));
  for (const fs::path& path : list_startup_files(config)) {
    text += hash_text(read_file(path));
  }
  return hash_text(text);
}

std::string hash_node_file(const fs::path& path) { return hash_text(read_file(path)); }

void save_node_status(const NodeStatus& status, const fs::path& runtime_directory, NodeId node) {
  write_file(get_status_path(runtime_directory, node),
             fmt::format("{} {} {} {:d}\n", status.pid, status.settings_hash, status.file_hash,
                         status.is_ready));
}

std::optional<NodeStatus> load_node_status(const fs::path& runtime_directory, NodeId node,
                                           pid_t pid) {
  NodeStatus status;
  std::ifstream file(get_status_path(runtime_directory, node));
  file >> status.pid >> status.settings_hash >> status.file_hash >> status.is_ready;
  return file && status.pid == pid ? std::optional(status) : std::nullopt;
}

}  // namespace zomara
