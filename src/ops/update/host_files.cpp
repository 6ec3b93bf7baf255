#include "ops/update/host_files.hpp"

#include <algorithm>
#include <sstream>

#include "common/config/node_status.hpp"
#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "ops/deployment/secrets.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

bool accepts_key(const Peer& node, const PublicKey& key) {
  return node.public_key == key || node.alternate_public_key == key;
}

bool is_descendant(const HostConfig& next, const HostConfig& installed) {
  return installed.revision_ids.empty()
             ? next.revision >= installed.revision + next.revision_ids.size()
             : std::ranges::count(next.revision_ids, installed.revision_ids.back()) > 0;
}

/// `init` moves one server of a role in each revision, but a host could skip revisions.
void check_moved_servers(const NodeConfig& installed, const NodeConfig& next,
                         const std::string& source) {
  for (const Role role : {Role::coordinator, Role::concentrator}) {
    const auto has_moved = [&](const Peer& peer) {
      const auto previous = std::ranges::find(installed.peers, peer.id, &Peer::id);
      return peer.id.role == role && previous != installed.peers.end() &&
             previous->host_index != peer.host_index;
    };
    if (std::ranges::count_if(next.peers, has_moved) > 1) {
      throw InputError(
          "{}: several {}s have moved since the host's revision; apply each revision in turn, on "
          "every host",
          source, to_string(role));
    }
  }
}

void check_revision(const HostConfig& installed, const HostConfig& next) {
  const std::string source = next.directory.string();
  if (next.name != installed.name) {
    throw InputError("{}: these files are for host \"{}\", expected \"{}\"", source, next.name,
                     installed.name);
  }
  if (next.runtime_directory != installed.runtime_directory) {
    throw InputError(
        "{}: these files are of another deployment; write them with `zomara init --from`", source);
  }
  if (next.revision < installed.revision) {
    throw InputError(
        "{}: revision {} is older than the host's revision {}; to undo a change, write a new "
        "revision",
        source, next.revision, installed.revision);
  }
  if (!is_descendant(next, installed)) {
    throw InputError(
        "{}: these files do not derive from the host's revision {}, and would undo its changes; "
        "pass that revision to `zomara init --from`",
        source, installed.revision);
  }
  load_grid(next.directory / "grid");
  const bool keeps_keys = !is_from_first_release(installed);
  const auto server = std::ranges::find_if(installed.nodes, [](NodeId node) {
    return node.role == Role::coordinator || node.role == Role::concentrator;
  });
  if (keeps_keys && server != installed.nodes.end()) {
    check_moved_servers(load_node_config(installed.get_node_file(*server)),
                        load_node_config(next.get_process_bus_node_file()), source);
  }
  for (const NodeId node : next.nodes) {
    const NodeConfig config = load_node_config(next.get_node_file(node));
    hash_startup_settings(config);  // It reads every file that the node needs.
    if (!keeps_keys || !fs::exists(installed.get_node_file(node))) {
      continue;
    }
    const Peer current = load_node_identity(installed.get_node_file(node)).self;
    if (!accepts_key(current, config.self.public_key) ||
        !accepts_key(config.self, current.public_key)) {
      throw InputError(
          "{}: the keys of {} do not follow those of the host's revision {}; apply each step of a "
          "key rotation in turn",
          source, to_string(node), installed.revision);
    }
  }
}

void install_file(const fs::path& path, const std::string& content) {
  if (!fs::exists(path) || read_file(path) != content) {
    fs::create_directories(path.parent_path());
    write_durable_file(path, content);
  }
}

}  // namespace

HostFiles read_next_revision(const HostConfig& installed, const fs::path& directory) {
  const HostConfig next = load_host_config(directory);
  check_revision(installed, next);
  HostFiles files;
  const fs::path plant_settings =
      next.get_data_directory({Role::plant, 0}) / plant_settings_file_name;
  if (fs::exists(plant_settings)) {
    files[plant_settings.lexically_relative(next.directory)] = read_file(plant_settings);
  }
  for (const char* subdirectory : {"", "nodes", "grid"}) {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory / subdirectory)) {
      if (entry.is_regular_file()) {
        files[subdirectory / entry.path().filename()] = read_file(entry.path());
      }
    }
  }
  return files;
}

std::vector<NodeId> record_previous_nodes(const HostConfig& installed, const HostConfig& next) {
  const fs::path path = installed.directory / "previous-nodes";
  if (next.revision != installed.revision) {
    std::string text = std::to_string(next.revision) + '\n';
    for (const NodeId node : installed.nodes) {
      text += to_string(node) + '\n';
    }
    install_file(path, text);
    return installed.nodes;
  }
  std::istringstream stream(fs::exists(path) ? read_file(path) : "");
  if (std::uint32_t revision = 0; !(stream >> revision) || revision != next.revision) {
    return installed.nodes;
  }
  std::vector<NodeId> nodes;
  for (std::string name; stream >> name;) {
    if (const std::optional<NodeId> node = parse_node_id(name)) {
      nodes.push_back(*node);
    }
  }
  return nodes;
}

void install_host_files(const HostFiles& files, const fs::path& directory) {
  for (const auto& [path, content] : files) {
    if (path != host_file_name) {
      install_file(directory / path, content);
    }
  }
  // This is last, because the supervisor then starts the new nodes.
  install_file(directory / host_file_name, files.at(host_file_name));
  for (const char* subdirectory : {"nodes", "grid"}) {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory / subdirectory)) {
      if (!files.contains(subdirectory / entry.path().filename())) {
        fs::remove(entry.path());
      }
    }
  }
}

}  // namespace zomara
