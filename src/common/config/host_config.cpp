#include "common/config/host_config.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "common/config/fields.hpp"

namespace zomara {
namespace {

std::string get_file_stem(NodeId node) {
  return fmt::format("{}-{}", to_string(node.role), node.index);
}

}  // namespace

std::filesystem::path HostConfig::get_node_file(NodeId node, std::string_view extension) const {
  return directory / "nodes" / get_file_stem(node).append(extension);
}

std::filesystem::path HostConfig::get_data_directory(NodeId node) const {
  // The active one of a host's device gateways writes their common operation counts.
  return get_data_root() / (node.role == Role::devices ? "devices" : get_file_stem(node));
}

std::filesystem::path HostConfig::get_process_bus_node_file() const {
  return get_node_file(std::ranges::max(
      nodes, {}, [](NodeId node) { return std::pair(node.role != Role::meter, node); }));
}

HostConfig load_host_config(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / host_file_name;
  const TomlTable root = load_private_config(path);
  HostConfig config{
      .directory = std::filesystem::absolute(directory),
      .name = root.get_string("name"),
      .nodes = read_nodes_field(root, "nodes"),
      .runtime_directory = root.get_string("runtime_directory"),
      .console_urls = root.get_strings("console_urls"),
      .revision = static_cast<std::uint32_t>(root.get_integer("revision", {1, INT32_MAX}, 1)),
      .revision_ids = root.get_strings("revision_ids"),
      .key_step = static_cast<std::uint32_t>(root.get_integer("key_step", {0, INT32_MAX}, 0)),
      .has_fault_injection = root.get_boolean("fault_injection"),
      .is_testbed = root.get_boolean("testbed"),
      .is_temporary = root.get_boolean("temporary"),
      .tls = read_tls_fields(root, path),
      .control_token = root.get_string("control_token"),
  };
  for (const TomlTable& table : root.get_tables("host")) {
    config.control_endpoints.push_back(read_endpoint_fields(table));
    table.reject_unknown_keys();
  }
  config.host_index = root.get_integer("host_index", {0, std::ssize(config.control_endpoints) - 1});
  root.reject_unknown_keys();
  return config;
}

void save_host_config(const HostConfig& config) {
  const std::filesystem::path path = config.directory / host_file_name;
  std::string text = format_string_field("name", config.name);
  text += format_string_field("runtime_directory", config.runtime_directory.string());
  text += format_strings_field("console_urls", config.console_urls);
  text += fmt::format("fault_injection = {}\ntestbed = {}\ntemporary = {}\nhost_index = {}\n",
                      config.has_fault_injection, config.is_testbed, config.is_temporary,
                      config.host_index);
  text += fmt::format("revision = {}\nkey_step = {}\n", config.revision, config.key_step);
  if (!config.revision_ids.empty()) {
    text += format_strings_field("revision_ids", config.revision_ids);
  }
  text += format_tls_fields(config.tls, path);
  text += format_string_field("control_token", config.control_token);
  text += format_nodes_field("nodes", config.nodes);
  for (const Endpoint& endpoint : config.control_endpoints) {
    text += "\n[[host]]\n" + format_endpoint_fields(endpoint);
  }
  save_private_config(path, text);
}

}  // namespace zomara
