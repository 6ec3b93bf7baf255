#include "coordinator/oidc/provider.hpp"

#include <thread>

#include <fmt/core.h>

#include "common/config/url.hpp"

namespace zomara::oidc {
namespace {

constexpr std::size_t max_response_size = 1 << 20;

std::string read_endpoint(const Json& document, const std::string& key) {
  std::string url = get_text(document, key);
  if (!is_permitted_url(url)) {
    throw ProviderError(fmt::format("its {} is {}, expected an https:// URL", key,
                                    quote_value(get_member(document, key))));
  }
  return url;
}

/// An empty array withdraws every key, but any other object is an error of the provider.
KeySet read_key_set(const Json& document) {
  if (const Json& keys = get_member(document, "keys"); !keys.is_array()) {
    throw ProviderError(
        fmt::format("its key set has the keys {}, expected an array", quote_value(keys)));
  }
  return KeySet(document);
}

}  // namespace

std::string encode_form(
    std::initializer_list<std::pair<std::string_view, std::string_view>> fields) {
  std::string text;
  for (const auto& [name, value] : fields) {
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, encode_url_component(value));
  }
  return text;
}

std::shared_ptr<const Metadata> Provider::get_metadata() const {
  const std::scoped_lock lock(metadata_mutex_);
  return metadata_;
}

std::shared_ptr<const Metadata> Provider::fetch_metadata(MonotonicTime min_start_time) {
  const std::scoped_lock fetch_lock(fetch_mutex_);
  // A failure that the caller has waited for is its result too, so that timeouts do not add up.
  if ((fetch_error_ ? fetch_end_time_ : fetch_start_time_) < min_start_time) {
    std::this_thread::sleep_until(
        std::max(fetch_start_time_ + min_fetch_interval, std::chrono::steady_clock::now()));
    fetch_start_time_ = std::chrono::steady_clock::now();
    try {
      auto metadata = std::make_shared<const Metadata>(download_metadata());
      fetch_error_ = nullptr;
      const std::scoped_lock lock(metadata_mutex_);
      metadata_.swap(metadata);
    } catch (const ApiError&) {
      fetch_error_ = std::current_exception();
    }
    fetch_end_time_ = std::chrono::steady_clock::now();
  }
  if (fetch_error_) {
    std::rethrow_exception(fetch_error_);
  }
  return get_metadata();
}

Metadata Provider::download_metadata() const {
  const std::string& issuer = config_.issuer;
  const Json document = request_object(
      "discovery document",
      {.url = issuer + (issuer.ends_with('/') ? "" : "/") + ".well-known/openid-configuration"});
  if (const Json& value = get_member(document, "issuer"); value != issuer) {
    throw ProviderError(fmt::format("its discovery document has the issuer {}, expected \"{}\"",
                                    quote_value(value), issuer));
  }
  const Json& methods = get_member(document, "token_endpoint_auth_methods_supported");
  return {.authorization_endpoint = read_endpoint(document, "authorization_endpoint"),
          .token_endpoint = read_endpoint(document, "token_endpoint"),
          .userinfo_endpoint = document.contains("userinfo_endpoint")
                                   ? read_endpoint(document, "userinfo_endpoint")
                                   : "",
          .sends_issuer =
              get_member(document, "authorization_response_iss_parameter_supported") == true,
          .needs_secret_in_body = contains_text(methods, "client_secret_post") &&
                                  !contains_text(methods, "client_secret_basic"),
          .keys = read_key_set(
              request_object("key set", {.url = read_endpoint(document, "jwks_uri")}))};
}

Json Provider::redeem_code(const Metadata& metadata, const std::string& code,
                           const std::string& code_verifier,
                           const std::string& redirect_uri) const {
  UrlRequest request{.url = metadata.token_endpoint,
                     .content_type = "application/x-www-form-urlencoded",
                     .body = encode_form({{"grant_type", "authorization_code"},
                                          {"client_id", config_.client_id},
                                          {"code", code},
                                          {"code_verifier", code_verifier},
                                          {"redirect_uri", redirect_uri}})};
  if (!config_.client_secret.empty() && metadata.needs_secret_in_body) {
    request.body += '&' + encode_form({{"client_secret", config_.client_secret}});
  } else if (!config_.client_secret.empty()) {
    // RFC 6749, section 2.3.1.
    request.authorization = "Basic " + encode_base64(encode_url_component(config_.client_id) + ':' +
                                                     encode_url_component(config_.client_secret));
  }
  return request_object("token endpoint", std::move(request));
}

Json Provider::fetch_user_info(const Metadata& metadata, const std::string& access_token) const {
  if (!is_header_text(access_token, max_response_size)) {
    throw ProviderError("its access token has a character that no HTTP header permits");
  }
  return request_object("UserInfo endpoint", {.url = metadata.userinfo_endpoint,
                                              .authorization = "Bearer " + access_token});
}

Json Provider::request_object(std::string_view name, UrlRequest request) const {
  request.timeout = provider_timeout;
  request.max_response_size = max_response_size;
  const UrlResult result = transport_(request);
  if (!result.error.empty()) {
    throw ProviderError(fmt::format("its {} gave no response ({})", name, result.error));
  }
  Json body = parse_object(result.body);
  if ((result.status == 400 || result.status == 401) && !request.content_type.empty()) {
    throw TokenError(fmt::format("The provider's {} refused the sign-in with {}: {}.", name,
                                 quote_value(get_member(body, "error")),
                                 quote_value(get_text(body, "error_description"))));
  }
  if (result.status != 200 || body.empty()) {
    throw ProviderError(
        fmt::format("its {} gave status {}, expected 200 with a JSON object", name, result.status));
  }
  return body;
}

}  // namespace zomara::oidc
