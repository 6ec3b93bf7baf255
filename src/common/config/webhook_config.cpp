#include "common/config/webhook_config.hpp"

#include <array>

#include "common/config/fields.hpp"
#include "common/config/url.hpp"

namespace zomara {
namespace {

constexpr std::array<std::string_view, 3> severity_names = {"critical", "warning", "advisory"};

}  // namespace

WebhookConfig read_webhook_config(const TomlTable& table, const std::filesystem::path& path) {
  WebhookConfig config{.url = read_url_field(table, "url"),
                       .token = read_secret_field(table, "token", path)};
  config.min_severity_index =
      table.get_choice("min_severity", severity_names, config.min_severity_index);
  table.reject_unknown_keys();
  return config;
}

std::string format_webhook_config(const WebhookConfig& config) {
  return "\n[webhook]\n" + format_string_field("url", config.url) +
         format_string_field("token", config.token) +
         format_string_field("min_severity", severity_names.at(config.min_severity_index));
}

}  // namespace zomara
