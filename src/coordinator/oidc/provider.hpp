#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "common/config/oidc_config.hpp"
#include "common/curl/transfer.hpp"
#include "coordinator/oidc/jwt.hpp"

namespace zomara::oidc {

/// For each request. A sign-in needs three, within the HTTP server's handler timeout.
inline constexpr Duration provider_timeout = 3s;
/// Tokens with unknown keys cause at most one fetch in this time.
inline constexpr Duration min_fetch_interval = 500ms;

using Transport = std::function<UrlResult(const UrlRequest&)>;

/// Ends a request with status 503.
struct ProviderError : ApiError {
  explicit ProviderError(const std::string& cause)
      : ApiError(
            503, "provider_unavailable",
            "The identity provider is unavailable: " + cause + ". Local accounts still work.") {}
};

/// From the provider's discovery document and its JWK set.
struct Metadata {
  std::string authorization_endpoint;
  std::string token_endpoint;
  std::string userinfo_endpoint;  ///< May be empty.
  bool sends_issuer = false;      ///< RFC 9207: each authorization response has `iss`.
  bool needs_secret_in_body = false;
  KeySet keys;
};

/// The client of one provider. Safe to use from several threads. Every method but `get_metadata`
/// blocks, and throws `ApiError`.
class Provider {
 public:
  Provider(OidcConfig config, Transport transport)
      : config_(std::move(config)), transport_(std::move(transport)) {}

  /// Returns the result of the last successful fetch. It has no key before the first.
  std::shared_ptr<const Metadata> get_metadata() const;

  /// Returns the result of a fetch that started at or after `min_start_time`. Callers share
  /// fetches.
  std::shared_ptr<const Metadata> fetch_metadata(MonotonicTime min_start_time);

  /// Returns the token endpoint's response.
  Json redeem_code(const Metadata& metadata, const std::string& code,
                   const std::string& code_verifier, const std::string& redirect_uri) const;

  Json fetch_user_info(const Metadata& metadata, const std::string& access_token) const;

 private:
  Metadata download_metadata() const;
  Json request_object(std::string_view name, UrlRequest request) const;

  OidcConfig config_;
  Transport transport_;

  std::mutex fetch_mutex_;
  MonotonicTime fetch_start_time_ = MonotonicTime::min();
  MonotonicTime fetch_end_time_ = MonotonicTime::min();
  std::exception_ptr fetch_error_;

  mutable std::mutex metadata_mutex_;  ///< Never held during a transfer.
  std::shared_ptr<const Metadata> metadata_ = std::make_shared<const Metadata>();
};

/// Returns "name=value&…" with each value percent-encoded.
std::string encode_form(
    std::initializer_list<std::pair<std::string_view, std::string_view>> fields);

}  // namespace zomara::oidc
