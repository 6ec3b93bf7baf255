#include "common/config/client_config.hpp"

#include <cstdlib>

#include "common/config/fields.hpp"
#include "common/core/error.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

fs::path get_environment_path(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

fs::path resolve_config_path(fs::path path) {
  if (path.empty()) {
    path = get_environment_path("ZOMARA_CONFIG");
  }
  if (path.empty()) {
    path = get_stand_in_directory() / "client";
    if (!fs::exists(path)) {
      throw InputError("{} does not exist: start the stand-in with `zomara up`, or pass --config",
                       path.string());
    }
  }
  return fs::is_directory(path) ? path / operator_file_name : path;
}

}  // namespace

std::string format_api_url(const Endpoint& endpoint) {
  return (endpoint.is_loopback() ? "http://" : "https://") + to_string(endpoint);
}

fs::path get_stand_in_directory() {
  const fs::path state_directory = get_environment_path("XDG_STATE_HOME");
  return (state_directory.empty() ? get_environment_path("HOME") / ".local/state"
                                  : state_directory) /
         "zomara";
}

ClientConfig load_client_config(const fs::path& path) {
  const fs::path file = resolve_config_path(path);
  const TomlTable root = load_private_config(file);
  ClientConfig config{.tls = read_tls_fields(root, file), .token = root.get_string("token")};
  for (const TomlTable& table : root.get_tables("coordinator")) {
    config.coordinators.push_back(read_endpoint_fields(table));
    table.reject_unknown_keys();
  }
  if (config.coordinators.empty()) {
    root.throw_error("coordinator", "at least one [[coordinator]] is required");
  }
  root.reject_unknown_keys();
  return config;
}

void save_client_config(const ClientConfig& config, const fs::path& path) {
  std::string text =
      format_string_field("token", config.token) + format_tls_fields(config.tls, path);
  for (const Endpoint& endpoint : config.coordinators) {
    text += "\n[[coordinator]]\n" + format_endpoint_fields(endpoint);
  }
  save_private_config(path, text);
}

}  // namespace zomara
