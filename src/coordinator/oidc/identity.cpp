#include "coordinator/oidc/identity.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "common/core/control_characters.hpp"
#include "coordinator/oidc/jwt.hpp"

namespace zomara::oidc {
namespace {

/// A `path` that is no claim's name selects nested members, as in "realm_access.roles".
const Json& get_claim(const Json& claims, std::string path) {
  const Json* object = &claims;
  for (std::size_t dot = path.find('.'); dot != std::string::npos && !object->contains(path);
       dot = path.find('.')) {
    object = &get_member(*object, path.substr(0, dot));
    path.erase(0, dot + 1);
  }
  return get_member(*object, path);
}

/// A session ends if the grant that it came from is removed, or changes its meaning.
std::string hash_grant(const OidcConfig& config, const RoleGrant& grant) {
  return hash_to_base64url(Json{config.issuer, config.client_id, config.role_claim,
                                account_role_names.at(to_index(grant.role)), grant.claim_value}
                               .dump());
}

bool is_signed_by_coordinator(std::span<const Peer> peers, const std::string& payload,
                              const std::string& signature) {
  const auto verify_with = [&](const PublicKey& key) {
    return verify_signature(SignatureKind::session, payload, signature, key);
  };
  return std::ranges::any_of(peers, [&](const Peer& peer) {
    return peer.id.role == Role::coordinator &&
           (verify_with(peer.public_key) ||
            (peer.alternate_public_key && verify_with(*peer.alternate_public_key)));
  });
}

}  // namespace

bool has_identity_claims(const OidcConfig& config, const Json& claims) {
  return !get_claim(claims, config.name_claim).is_null() &&
         !get_claim(claims, config.role_claim).is_null();
}

Identity map_claims(const OidcConfig& config, const Json& claims) {
  Identity identity{.subject = get_text(claims, "sub")};
  const Json& claim = get_claim(claims, config.name_claim);
  const Json name = claim.is_null() ? Json(identity.subject) : claim;
  identity.name = name.is_string() ? name.get<std::string>() : "";
  if (identity.name.empty() || identity.name.size() > max_operator_name_size ||
      replace_control_characters(identity.name) != identity.name) {
    throw TokenError(
        fmt::format("The claim {} must be 1 to {} bytes with no control character, got {}.",
                    config.name_claim, max_operator_name_size, quote_value(name)));
  }
  const Json& values = get_claim(claims, config.role_claim);
  for (const RoleGrant& grant : config.grants) {
    if (contains_text(values, grant.claim_value) &&
        std::ranges::count(identity.grants, grant.role, &RoleGrant::role) == 0) {
      identity.grants.push_back(grant);
    }
  }
  if (identity.grants.empty()) {
    throw ApiError(403, "forbidden",
                   fmt::format("{} has no role: no [[oidc.grant]] matches the claim {} = {}.",
                               identity.name, config.role_claim, quote_value(values)));
  }
  return identity;
}

void check_name_for_change_control(const NodeConfig& node, const Json& claims, Access role) {
  const OidcConfig& config = node.oidc.value();
  const auto has_local_role = [&](Access other) {
    return std::ranges::count(node.accounts, other, &Account::role) > 0;
  };
  const bool has_engineer =
      has_local_role(Access::engineer) ||
      std::ranges::count(config.grants, Access::engineer, &RoleGrant::role) > 0;
  const bool can_propose = role == (has_engineer ? Access::engineer : Access::operator_role);
  if (get_claim(claims, config.name_claim).is_null() &&
      (role == Access::approver || (can_propose && has_local_role(Access::approver)))) {
    throw ApiError(403, "forbidden",
                   fmt::format("The token has no claim {}, which change control needs for the "
                               "role {}. Add it at the provider, or use zomara sign-in.",
                               config.name_claim, account_role_names.at(to_index(role))));
  }
}

std::string sign_session(const OidcConfig& config, const KeyPair& keys, const Identity& identity,
                         const RoleGrant& grant, double expiry_s) {
  const std::string payload = Json{
      {"name", identity.name},
      {"subject", identity.subject},
      {"grant", hash_grant(config, grant)},
      {"expiry_s", expiry_s}}.dump();
  return fmt::format("{}{}.{}", session_prefix, encode_base64url(payload),
                     encode_base64url(sign_payload(SignatureKind::session, payload, keys)));
}

Account verify_session(const OidcConfig& config, std::span<const Peer> peers,
                       std::string_view token, double now_s) {
  token.remove_prefix(session_prefix.size());
  const std::size_t dot = token.find('.');
  const std::string payload = decode_base64url(token.substr(0, dot)).value_or("");
  if (dot == std::string_view::npos ||
      !is_signed_by_coordinator(peers, payload,
                                decode_base64url(token.substr(dot + 1)).value_or(""))) {
    throw TokenError("No coordinator's current key has signed this session. Sign in again.");
  }
  const Json session = parse_object(payload);
  if (get_member(session, "expiry_s") <= now_s) {
    throw TokenError("The session has expired. Sign in again.");
  }
  for (const RoleGrant& grant : config.grants) {
    if (get_member(session, "grant") == hash_grant(config, grant)) {
      return {.name = get_text(session, "name"),
              .role = grant.role,
              .subject = get_text(session, "subject")};
    }
  }
  throw TokenError("The session's role is no longer granted. Sign in again.");
}

}  // namespace zomara::oidc
