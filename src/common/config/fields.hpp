#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "common/core/endpoint.hpp"
#include "common/core/ids.hpp"
#include "common/input/toml_table.hpp"

// Fields that the generated configuration files share.
namespace zomara {

/// Loads a file that holds secrets. Fails if other users can read it or its format is unknown.
TomlTable load_private_config(const std::filesystem::path& path);

/// Writes `text` after the format version, with mode 0600.
void save_private_config(const std::filesystem::path& path, const std::string& text);

/// Returns the line `key = "value"`.
std::string format_string_field(std::string_view key, std::string_view value);

std::string format_strings_field(std::string_view key, const std::vector<std::string>& values);

std::string format_nodes_field(std::string_view key, const std::vector<NodeId>& nodes);
std::vector<NodeId> read_nodes_field(const TomlTable& table, std::string_view key);
NodeId read_node_field(const TomlTable& table, std::string_view key);

/// Stores `value` relative to the directory of `file`, so that the directory can move.
std::string format_path_field(std::string_view key, const std::filesystem::path& value,
                              const std::filesystem::path& file);

/// Resolves the value against the directory of `file`. A missing key gives an empty path.
std::filesystem::path read_path_field(const TomlTable& table, std::string_view key,
                                      const std::filesystem::path& file);

std::string format_tls_fields(const std::optional<TlsFiles>& tls,
                              const std::filesystem::path& file);
std::optional<TlsFiles> read_tls_fields(const TomlTable& table, const std::filesystem::path& file);

std::string format_endpoint_fields(const Endpoint& endpoint);
Endpoint read_endpoint_fields(const TomlTable& table);

std::string encode_hex(std::span<const std::uint8_t> bytes);
void read_hex_field(const TomlTable& table, std::string_view key, std::span<std::uint8_t> bytes);

}  // namespace zomara
