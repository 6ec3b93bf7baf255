#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "common/input/toml_table.hpp"

// URLs, and the settings for a server outside the deployment.
namespace zomara {

/// Returns true for at most `max_size` printable ASCII characters with no space.
bool is_header_text(std::string_view text, std::size_t max_size = 4'096);

/// As for the API, only loopback needs no TLS.
bool is_permitted_url(std::string_view url);

/// Percent-encodes every byte but letters and digits.
std::string encode_url_component(std::string_view text);

/// Fails unless `is_permitted_url` holds. The value can be a secret, so the message omits it.
std::string read_url_field(const TomlTable& table, const std::string& key);

/// Returns the value of `key`, or the content of the file that `key` + "_file" names relative to
/// `path`, or an empty string. Fails unless `is_header_text` holds.
std::string read_secret_field(const TomlTable& table, const std::string& key,
                              const std::filesystem::path& path);

}  // namespace zomara
