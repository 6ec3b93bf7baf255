#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/core/endpoint.hpp"

namespace zomara {

inline constexpr const char* operator_file_name = "operator.toml";

/// How a client reaches a deployment: the file operator.toml or viewer.toml of `zomara init`.
struct ClientConfig {
  std::vector<Endpoint> coordinators;
  std::optional<TlsFiles> tls;  ///< Empty on loopback.
  std::string token;
};

/// Returns the base URL of a coordinator's API: HTTP on loopback, and HTTPS otherwise.
std::string format_api_url(const Endpoint& endpoint);

/// Where `zomara up` keeps the stand-in: zomara under $XDG_STATE_HOME, or under ~/.local/state.
std::filesystem::path get_stand_in_directory();

/// `path` is the file, or a directory that holds operator.toml. If it is empty, this uses
/// $ZOMARA_CONFIG, or else the stand-in. Throws `InputError`.
ClientConfig load_client_config(const std::filesystem::path& path = {});

void save_client_config(const ClientConfig& config, const std::filesystem::path& path);

}  // namespace zomara
