#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/core/ids.hpp"

namespace zomara {

inline constexpr std::string_view host_file_name = "host.toml";

/// The store takes longest to become ready.
inline constexpr std::array role_start_order = {Role::store, Role::plant,       Role::devices,
                                                Role::bus,   Role::coordinator, Role::concentrator,
                                                Role::meter, Role::relay};

/// One host's directory, as `zomara init` writes it, and its file host.toml.
struct HostConfig {
  std::filesystem::path directory;
  std::string name;
  std::vector<NodeId> nodes;
  std::filesystem::path runtime_directory;
  std::vector<std::string> console_urls;
  std::uint32_t revision = 1;
  /// Random ids of this revision and its ancestors, oldest first. Earlier releases wrote none.
  std::vector<std::string> revision_ids;
  /// Counts the steps of all key rotations. Hosts that differ by more than 1 cannot communicate.
  std::uint32_t key_step = 0;

  /// The host accepts requests to crash, pause and isolate its nodes.
  bool has_fault_injection = false;
  /// The nodes run only during `zomara run`, and each run erases their data.
  bool is_testbed = false;
  /// The directory belongs to one `zomara run`, and is removed when the host stops.
  bool is_temporary = false;

  // These are for fault injection.
  std::uint32_t host_index = 0;
  std::vector<Endpoint> control_endpoints;  ///< By host.
  std::optional<TlsFiles> tls;
  std::string control_token;

  /// `extension` is ".toml" for the node's configuration.
  std::filesystem::path get_node_file(NodeId node, std::string_view extension = ".toml") const;
  std::filesystem::path get_data_root() const { return directory / "data"; }
  std::filesystem::path get_data_directory(NodeId node) const;

  /// The file of a node that has the grid, the options and every server: each host has the plant or
  /// a bus node.
  std::filesystem::path get_process_bus_node_file() const;
};

/// The plant's seed, dispatch and noise: a scenario file in its data directory.
inline constexpr std::string_view plant_settings_file_name = "plant.toml";

HostConfig load_host_config(const std::filesystem::path& directory);

void save_host_config(const HostConfig& config);

}  // namespace zomara
