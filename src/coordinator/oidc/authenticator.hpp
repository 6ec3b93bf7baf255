#pragma once

#include <map>
#include <mutex>

#include "common/config/config_updates.hpp"
#include "coordinator/oidc/provider.hpp"

namespace zomara::oidc {

/// The relying party: the authorization code flow with PKCE, and the check of bearer tokens. It
/// keeps no state of a sign-in or a session, so any coordinator can serve any step. Safe to use
/// from several threads. Its methods throw `ApiError`, or `InputError` for a malformed `body`.
class Authenticator {
 public:
  /// `config` has `oidc`, and must outlive this object. `get_time_s` returns the Unix time.
  Authenticator(const NodeConfig& config, Transport transport, std::function<double()> get_time_s);

  /// Returns the account of a session token, or of a JWT of the provider. It never waits for the
  /// provider: after `UnknownKeyError`, call `refresh_keys` and try again.
  Account authenticate_token(const std::string& token);

  // These three wait for the provider.
  void refresh_keys();
  /// Takes a `SignInRequest` of the OpenAPI document, and returns a `SignIn`.
  Json start_sign_in(const Json& body);
  /// Takes a `SessionRequest`, and returns a `SessionList`.
  Json finish_sign_in(const Json& body);

 private:
  struct VerifiedToken {
    Account account;
    double time_s = 0;
  };

  Account verify_token(const std::string& token, double now_s);
  Json redeem_response(const Json& body);

  const OidcConfig& config_;
  Provider provider_;
  std::function<double()> get_time_s_;

  std::mutex node_mutex_;
  CurrentConfig node_;  ///< For the coordinators' keys, which a rotation replaces.

  std::mutex cache_mutex_;
  std::map<std::string, VerifiedToken> verified_tokens_;  ///< By the token's hash.
};

}  // namespace zomara::oidc
