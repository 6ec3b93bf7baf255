#pragma once

#include <string>
#include <vector>

#include "common/config/node_config.hpp"
#include "coordinator/oidc/encoding.hpp"

// From a provider's claims to an account, and the session tokens that carry one.
namespace zomara::oidc {

inline constexpr std::string_view session_prefix = "zomara.";

struct Identity {
  std::string name;
  std::string subject;
  std::vector<RoleGrant> grants;  ///< One for each role, in the order of precedence. Never empty.
};

/// Returns true if `claims` has the name claim and the role claim.
bool has_identity_claims(const OidcConfig& config, const Json& claims);

/// `claims` has passed `check_claims`. Throws `ApiError` if they grant no role or have a bad name.
Identity map_claims(const OidcConfig& config, const Json& claims);

/// Throws `ApiError` if `claims` has no name, and `role` can propose to a local account of `node`
/// or approve. Change control compares a person with a local account by name.
void check_name_for_change_control(const NodeConfig& node, const Json& claims, Access role);

/// Returns a token that every coordinator accepts until the Unix time `expiry_s`.
std::string sign_session(const OidcConfig& config, const KeyPair& keys, const Identity& identity,
                         const RoleGrant& grant, double expiry_s);

/// `token` starts with `session_prefix`. Throws `TokenError`.
Account verify_session(const OidcConfig& config, std::span<const Peer> peers,
                       std::string_view token, double now_s);

}  // namespace zomara::oidc
