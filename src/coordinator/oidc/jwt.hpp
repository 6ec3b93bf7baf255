#pragma once

#include <memory>
#include <string>
#include <vector>

#include "coordinator/api/route.hpp"
#include "coordinator/oidc/encoding.hpp"

namespace zomara::oidc {

/// For the difference between the provider's clock and a coordinator's.
inline constexpr double clock_tolerance_s = 30;

/// Ends a request with status 401.
struct TokenError : ApiError {
  explicit TokenError(const std::string& message) : ApiError(401, "unauthorized", message) {}
};

/// No known key verifies the token. The provider may have rotated its keys.
struct UnknownKeyError : TokenError {
  using TokenError::TokenError;
};

/// A provider's public signing keys. Safe to use from several threads.
class KeySet {
 public:
  KeySet() = default;
  /// Takes the RSA keys of at least 2,048 bits and the EC keys of a JWK set, and skips the others.
  explicit KeySet(const Json& document);

  bool is_empty() const { return keys_.empty(); }

  /// Returns the claims of a compact JWS. Throws `TokenError`.
  Json verify_token(std::string_view token) const;

 private:
  struct Key;
  std::vector<std::shared_ptr<const Key>> keys_;
};

/// Checks `iss`, `aud`, `exp`, `nbf` and `sub` at the Unix time `now_s`. Throws `TokenError`.
void check_claims(const Json& claims, const std::string& issuer, const std::string& audience,
                  double now_s);

}  // namespace zomara::oidc
