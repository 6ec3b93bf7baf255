#pragma once

#include <cstddef>
#include <filesystem>
#include <string>

#include "common/input/toml_table.hpp"

namespace zomara {

/// Where coordinators post alarms.
struct WebhookConfig {
  std::string url;
  std::string token;                   ///< Sent as a bearer token unless it is empty.
  std::size_t min_severity_index = 1;  ///< 0 is critical, 1 warning and 2 advisory.
};

/// Reads the table [webhook] of the deployment file or node file `path`.
WebhookConfig read_webhook_config(const TomlTable& table, const std::filesystem::path& path);

std::string format_webhook_config(const WebhookConfig& config);

}  // namespace zomara
