#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/input/toml_table.hpp"
#include "common/protocol/account.hpp"

namespace zomara {

/// A person whose role claim has `claim_value` may act as `role`.
struct RoleGrant {
  Access role = Access::viewer;
  std::string claim_value;

  bool operator==(const RoleGrant&) const = default;
};

/// The OpenID Connect provider that people sign in with.
struct OidcConfig {
  std::string issuer;
  std::string client_id;
  std::string client_secret;  ///< Empty for a public client.
  std::string api_audience;   ///< The `aud` of a provider's token that is used as a bearer token.
  std::string scope = "openid profile";
  std::string name_claim = "preferred_username";
  std::string role_claim = "groups";
  double session_duration_s = 43'200;
  std::vector<RoleGrant> grants;  ///< In the order of precedence.
};

/// Reads the table [oidc] of the deployment file or node file `path`.
OidcConfig read_oidc_config(const TomlTable& table, const std::filesystem::path& path);

std::string format_oidc_config(const OidcConfig& config);

}  // namespace zomara
