#include "coordinator/oidc/authenticator.hpp"

#include <cmath>

#include <fmt/core.h>

#include "common/core/error.hpp"
#include "common/protocol/token.hpp"
#include "coordinator/oidc/identity.hpp"

namespace zomara::oidc {
namespace {

/// The HTTP server's thread verifies a token, and the coordinator's thread finds it in the cache.
constexpr double cache_lifetime_s = 2;
constexpr std::size_t max_cached_token_count = 4'096;
constexpr std::size_t max_field_size = 4'096;
/// RFC 7636, section 7.1.
constexpr std::size_t code_verifier_byte_count = 32;

std::string require_text(const Json& body, const std::string& key) {
  std::string text = get_text(body, key);
  if (text.empty() || text.size() > max_field_size) {
    throw InputError("{} must be a string of 1 to {} bytes", key, max_field_size);
  }
  return text;
}

/// `state` and `nonce` are hashes of the client's secret `code_verifier`, so no server stores them.
std::string derive_parameter(const std::string& name, const std::string& code_verifier) {
  return hash_to_base64url(name + ':' + code_verifier);
}

/// `response` has the query parameters with which the provider redirected the browser.
void check_response(const Json& response, const std::string& code_verifier,
                    const std::string& issuer, bool needs_issuer) {
  if (get_member(response, "state") != derive_parameter("state", code_verifier)) {
    throw TokenError("The response's state is not that of this sign-in. Sign in again.");
  }
  if (const Json& value = get_member(response, "iss");
      (needs_issuer || !value.is_null()) && value != issuer) {
    throw TokenError(
        fmt::format("The response's issuer is {}, expected \"{}\".", quote_value(value), issuer));
  }
  if (response.contains("error")) {
    throw TokenError(fmt::format("The provider refused the sign-in with {}: {}.",
                                 quote_value(response["error"]),
                                 quote_value(get_text(response, "error_description"))));
  }
}

}  // namespace

Authenticator::Authenticator(const NodeConfig& config, Transport transport,
                             std::function<double()> get_time_s)
    : config_(config.oidc.value()),
      provider_(config_, std::move(transport)),
      get_time_s_(std::move(get_time_s)),
      node_(config) {}

Account Authenticator::authenticate_token(const std::string& token) {
  const double now_s = get_time_s_();
  std::string hash = hash_to_base64url(token);
  {
    const std::scoped_lock lock(cache_mutex_);
    const auto entry = verified_tokens_.find(hash);
    if (entry != verified_tokens_.end() &&
        std::abs(now_s - entry->second.time_s) < cache_lifetime_s) {
      return entry->second.account;
    }
  }
  Account account = verify_token(token, now_s);
  const std::scoped_lock lock(cache_mutex_);
  if (verified_tokens_.size() >= max_cached_token_count) {
    verified_tokens_.clear();
  }
  verified_tokens_[std::move(hash)] = {account, now_s};
  return account;
}

Account Authenticator::verify_token(const std::string& token, double now_s) {
  if (token.starts_with(session_prefix)) {
    const std::scoped_lock lock(node_mutex_);
    return verify_session(config_, node_.get_config().peers, token, now_s);
  }
  const Json claims = provider_.get_metadata()->keys.verify_token(token);
  check_claims(claims, config_.issuer, config_.api_audience, now_s);
  const Identity identity = map_claims(config_, claims);
  const Access role = identity.grants.front().role;
  // Unlike a sign-in, a bearer token gets no name from UserInfo.
  const std::scoped_lock lock(node_mutex_);
  check_name_for_change_control(node_.get_config(), claims, role);
  return {.name = identity.name, .role = role, .subject = identity.subject};
}

void Authenticator::refresh_keys() { provider_.fetch_metadata(std::chrono::steady_clock::now()); }

Json Authenticator::start_sign_in(const Json& body) {
  const std::string redirect_uri = require_text(body, "redirect_uri");
  // The fetch also keeps the browser from leaving for a provider that is down.
  const std::string endpoint =
      provider_.fetch_metadata(std::chrono::steady_clock::now() - min_fetch_interval)
          ->authorization_endpoint;
  const std::string code_verifier = generate_token(code_verifier_byte_count);
  // People share a control room's browser, so the provider's own session must not sign one in.
  const std::string query = encode_form({{"response_type", "code"},
                                         {"client_id", config_.client_id},
                                         {"redirect_uri", redirect_uri},
                                         {"scope", config_.scope},
                                         {"prompt", "login"},
                                         {"state", derive_parameter("state", code_verifier)},
                                         {"nonce", derive_parameter("nonce", code_verifier)},
                                         {"code_challenge", hash_to_base64url(code_verifier)},
                                         {"code_challenge_method", "S256"}});
  const char separator = endpoint.find('?') == std::string::npos ? '?' : '&';
  return {{"authorization_url", endpoint + separator + query}, {"code_verifier", code_verifier}};
}

/// Returns the person's verified claims.
Json Authenticator::redeem_response(const Json& body) {
  const std::string code_verifier = require_text(body, "code_verifier");
  const std::string redirect_uri = require_text(body, "redirect_uri");
  const Json& response = get_member(body, "response");
  std::shared_ptr<const Metadata> metadata = provider_.get_metadata();
  if (metadata->token_endpoint.empty()) {
    metadata = provider_.fetch_metadata(std::chrono::steady_clock::now());
  }
  check_response(response, code_verifier, config_.issuer, metadata->sends_issuer);
  const Json tokens =
      provider_.redeem_code(*metadata, require_text(response, "code"), code_verifier, redirect_uri);
  const std::string id_token = get_text(tokens, "id_token");
  Json claims;
  try {
    claims = metadata->keys.verify_token(id_token);
  } catch (const UnknownKeyError&) {
    metadata = provider_.fetch_metadata(std::chrono::steady_clock::now());
    claims = metadata->keys.verify_token(id_token);
  }
  check_claims(claims, config_.issuer, config_.client_id, get_time_s_());
  if (claims.contains("azp") && claims["azp"] != config_.client_id) {
    throw TokenError(fmt::format("The token's authorized party is {}, expected \"{}\".",
                                 quote_value(claims["azp"]), config_.client_id));
  }
  if (get_member(claims, "nonce") != derive_parameter("nonce", code_verifier)) {
    throw TokenError("The token's nonce is not that of this sign-in. Sign in again.");
  }
  if (has_identity_claims(config_, claims) || metadata->userinfo_endpoint.empty()) {
    return claims;
  }
  Json user_info = provider_.fetch_user_info(*metadata, get_text(tokens, "access_token"));
  if (get_member(user_info, "sub") != claims["sub"]) {
    throw TokenError("The UserInfo response has another sub than the ID token.");
  }
  user_info.update(claims);
  return user_info;
}

Json Authenticator::finish_sign_in(const Json& body) {
  const Identity identity = map_claims(config_, redeem_response(body));
  const double expiry_s = std::floor(get_time_s_() + config_.session_duration_s);
  Json sessions = Json::array();
  const std::scoped_lock lock(node_mutex_);
  for (const RoleGrant& grant : identity.grants) {
    sessions.push_back(
        {{"role", account_role_names.at(to_index(grant.role))},
         {"token", sign_session(config_, node_.get_config().keys, identity, grant, expiry_s)}});
  }
  return {{"account", identity.name}, {"expiry_s", expiry_s}, {"sessions", std::move(sessions)}};
}

}  // namespace zomara::oidc
