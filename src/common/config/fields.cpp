#include "common/config/fields.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"
#include "common/input/files.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t config_format_version = 1;

fs::path get_directory(const fs::path& file) {
  return fs::absolute(file).lexically_normal().parent_path();
}

NodeId parse_node_field(const TomlTable& table, std::string_view key, const std::string& text) {
  const std::optional<NodeId> node = parse_node_id(text);
  if (!node || node->index >= max_feeder_count) {
    table.throw_error(key, fmt::format("{} must be ROLE:INDEX, got \"{}\"", key, text));
  }
  return *node;
}

}  // namespace

TomlTable load_private_config(const fs::path& path) {
  TomlTable root = TomlTable::load(path);
  if ((fs::status(path).permissions() & (fs::perms::group_all | fs::perms::others_all)) !=
      fs::perms::none) {
    throw InputError("{}: other users can access its secrets; run chmod 600 on it", path.string());
  }
  const std::int64_t version = root.get_integer("format_version", {});
  if (version != config_format_version) {
    root.throw_error("format_version", fmt::format("this release reads format_version {}, got {}",
                                                   config_format_version, version));
  }
  return root;
}

void save_private_config(const fs::path& path, const std::string& text) {
  write_private_file(path, fmt::format("format_version = {}\n{}", config_format_version, text));
}

std::string format_string_field(std::string_view key, std::string_view value) {
  return fmt::format("{} = {}\n", key, quote_toml_string(value));
}

std::string format_strings_field(std::string_view key, const std::vector<std::string>& values) {
  std::string text = fmt::format("{} = [\n", key);
  for (const std::string& value : values) {
    text += fmt::format("  {},\n", quote_toml_string(value));
  }
  return text + "]\n";
}

std::string format_nodes_field(std::string_view key, const std::vector<NodeId>& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeId node : nodes) {
    names.push_back(to_string(node));
  }
  return format_strings_field(key, names);
}

std::vector<NodeId> read_nodes_field(const TomlTable& table, std::string_view key) {
  std::vector<NodeId> nodes;
  for (const std::string& text : table.get_strings(key)) {
    nodes.push_back(parse_node_field(table, key, text));
  }
  return nodes;
}

NodeId read_node_field(const TomlTable& table, std::string_view key) {
  return parse_node_field(table, key, table.get_string(key));
}

std::string format_path_field(std::string_view key, const fs::path& value, const fs::path& file) {
  if (value.empty()) {
    return {};
  }
  return format_string_field(
      key, fs::absolute(value).lexically_normal().lexically_relative(get_directory(file)).string());
}

fs::path read_path_field(const TomlTable& table, std::string_view key, const fs::path& file) {
  return table.contains(key) ? (get_directory(file) / table.get_string(key)).lexically_normal()
                             : fs::path();
}

std::string format_tls_fields(const std::optional<TlsFiles>& tls, const fs::path& file) {
  if (!tls) {
    return {};
  }
  return format_path_field("tls_authority", tls->authority, file) +
         format_path_field("tls_certificate", tls->certificate, file) +
         format_path_field("tls_private_key", tls->private_key, file);
}

std::optional<TlsFiles> read_tls_fields(const TomlTable& table, const fs::path& file) {
  if (!table.contains("tls_authority")) {
    return std::nullopt;
  }
  return TlsFiles{read_path_field(table, "tls_authority", file),
                  read_path_field(table, "tls_certificate", file),
                  read_path_field(table, "tls_private_key", file)};
}

std::string format_endpoint_fields(const Endpoint& endpoint) {
  return format_string_field("address", endpoint.address) +
         fmt::format("port = {}\n", endpoint.port);
}

Endpoint read_endpoint_fields(const TomlTable& table) {
  return {table.get_string("address"),
          static_cast<std::uint16_t>(table.get_integer("port", {1, 65535}))};
}

std::string encode_hex(std::span<const std::uint8_t> bytes) {
  std::string text(2 * bytes.size(), '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

void read_hex_field(const TomlTable& table, std::string_view key, std::span<std::uint8_t> bytes) {
  const std::string text = table.get_string(key);
  if (text.size() != 2 * bytes.size() ||
      sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, nullptr,
                     nullptr) != 0) {
    table.throw_error(key, fmt::format("{} must be {} hexadecimal digits", key, 2 * bytes.size()));
  }
}

}  // namespace zomara
