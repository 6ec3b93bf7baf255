#include "common/config/webhook_config.hpp"

#include <algorithm>
#include <array>

#include <boost/algorithm/string/trim.hpp>

#include "common/config/fields.hpp"
#include "common/input/files.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_text_size = 4'096;
constexpr std::array<std::string_view, 3> severity_names = {"critical", "warning", "advisory"};

bool is_header_text(std::string_view text) {
  return text.size() <= max_text_size && std::ranges::all_of(text, [](char character) {
           return character > ' ' && character <= '~';
         });
}

/// As for the API, only loopback needs no TLS.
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

}  // namespace

WebhookConfig read_webhook_config(const TomlTable& table, const std::filesystem::path& path) {
  WebhookConfig config{.url = table.get_string("url"), .token = table.get_string("token", "")};
  config.min_severity_index =
      table.get_choice("min_severity", severity_names, config.min_severity_index);
  if (const std::filesystem::path file = read_path_field(table, "token_file", path);
      !file.empty()) {
    if (table.contains("token")) {
      table.throw_error("token_file", "token and token_file exclude each other");
    }
    config.token = boost::algorithm::trim_copy(read_file(file));
  }
  // Either can be a secret, so the messages omit them.
  if (!is_permitted_url(config.url)) {
    table.throw_error(
        "url",
        "url must start with https://, or with http://127.0.0.1 or http://localhost, and "
        "have at most 4096 ASCII characters, no space and no user name");
  }
  if (!is_header_text(config.token)) {
    table.throw_error("token", "the token must have at most 4096 ASCII characters, and no space");
  }
  table.reject_unknown_keys();
  return config;
}

std::string format_webhook_config(const WebhookConfig& config) {
  return "\n[webhook]\n" + format_string_field("url", config.url) +
         format_string_field("token", config.token) +
         format_string_field("min_severity", severity_names.at(config.min_severity_index));
}

}  // namespace zomara
