#include "common/config/url.hpp"

#include <algorithm>
#include <cctype>

#include <fmt/core.h>
#include <boost/algorithm/string/trim.hpp>

#include "common/config/fields.hpp"
#include "common/input/files.hpp"

namespace zomara {

bool is_header_text(std::string_view text, std::size_t max_size) {
  return text.size() <= max_size && std::ranges::all_of(text, [](char character) {
           return character > ' ' && character <= '~';
         });
}

bool is_permitted_url(std::string_view url) {
  const std::size_t separator = url.find("://");
  if (separator == std::string_view::npos || !is_header_text(url)) {
    return false;
  }
  const std::string_view scheme = url.substr(0, separator);
  std::string_view authority = url.substr(separator + 3);
  authority = authority.substr(0, authority.find_first_of("/?#"));
  const std::string_view host = authority.substr(0, authority.find(':'));
  return !host.empty() && authority.find('@') == std::string_view::npos &&
         (scheme == "https" || (scheme == "http" && (host == "127.0.0.1" || host == "localhost")));
}

std::string encode_url_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    encoded += std::isalnum(byte) != 0 ? std::string(1, static_cast<char>(byte))
                                       : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

std::string read_url_field(const TomlTable& table, const std::string& key) {
  std::string url = table.get_string(key);
  if (!is_permitted_url(url)) {
    table.throw_error(
        key, key +
                 " must start with https://, or with http://127.0.0.1 or http://localhost, and "
                 "have at most 4096 ASCII characters, no space and no user name");
  }
  return url;
}

std::string read_secret_field(const TomlTable& table, const std::string& key,
                              const std::filesystem::path& path) {
  std::string secret = table.get_string(key, "");
  const std::string file_key = key + "_file";
  if (const std::filesystem::path file = read_path_field(table, file_key, path); !file.empty()) {
    if (table.contains(key)) {
      table.throw_error(file_key, fmt::format("{} and {} exclude each other", key, file_key));
    }
    secret = boost::algorithm::trim_copy(read_file(file));
  }
  if (!is_header_text(secret)) {
    table.throw_error(
        key, fmt::format("the {} must have at most 4096 ASCII characters, and no space", key));
  }
  return secret;
}

}  // namespace zomara
