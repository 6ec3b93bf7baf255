#pragma once

#include <atomic>

#include <cjose/cjose.h>

#include "coordinator/oidc/authenticator.hpp"

namespace zomara::oidc {

using Jwk = std::shared_ptr<cjose_jwk_t>;

inline Jwk generate_key() {
  return {cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr), cjose_jwk_release};
}

inline Json export_key(const Jwk& key, bool is_private = false) {
  const std::unique_ptr<char, decltype(&std::free)> text(
      cjose_jwk_to_json(key.get(), is_private, nullptr), std::free);
  return Json::parse(text.get());
}

inline std::string sign_token(const Jwk& key, const Json& claims, const char* algorithm = "ES256") {
  const std::shared_ptr<cjose_header_t> header(cjose_header_new(nullptr), cjose_header_release);
  cjose_header_set(header.get(), CJOSE_HDR_ALG, algorithm, nullptr);
  const std::string text = claims.dump();
  const std::shared_ptr<cjose_jws_t> jws(
      cjose_jws_sign(key.get(), header.get(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size(), nullptr),
      cjose_jws_release);
  const char* token = "";
  cjose_jws_export(jws.get(), &token, nullptr);
  return token;
}

inline NodeConfig make_coordinator(std::uint32_t index) {
  const auto derive_keys = [](std::uint32_t node) {
    return derive_key_pair({static_cast<std::uint8_t>(node)});
  };
  return {.keys = derive_keys(index),
          .peers = {{{Role::coordinator, 0}, derive_keys(0).public_key},
                    {{Role::coordinator, 1}, derive_keys(1).public_key},
                    {{Role::concentrator, 0}, derive_keys(2).public_key}},
          .oidc = OidcConfig{.issuer = "https://idp.example",
                             .client_id = "zomara",
                             .api_audience = "api",
                             .grants = {{Access::operator_role, "shift"},
                                        {Access::viewer, "staff"},
                                        {Access::viewer, "shift"}}}};
}

/// Answers in place of the network.
struct MockProvider {
  UrlResult handle_request(const UrlRequest& request) {
    const std::string path = request.url.substr(request.url.rfind('/'));
    if (is_down) {
      return {.error = "Timeout was reached"};
    }
    if (path == "/token") {
      token_request = request;
      return {.status = 200,
              .body = Json{{"id_token", sign_token(key, claims)}, {"access_token", "a"}}.dump()};
    }
    if (path == "/keys") {
      ++key_request_count;
      return {.status = 200, .body = key_set.value_or(Json{{"keys", {1, export_key(key)}}}).dump()};
    }
    return {.status = 200, .body = (path == "/user" ? user_info : discovery).dump()};
  }

  Transport get_transport() { return std::bind_front(&MockProvider::handle_request, this); }

  Jwk key = generate_key();
  Json discovery = {{"issuer", "https://idp.example"},
                    {"authorization_endpoint", "https://idp.example/login?tenant=1"},
                    {"token_endpoint", "https://idp.example/token"},
                    {"userinfo_endpoint", "https://idp.example/user"},
                    {"jwks_uri", "https://idp.example/keys"}};
  Json claims = {{"iss", "https://idp.example"}, {"aud", {"zomara", "api"}},
                 {"exp", 9'000'000'000},         {"sub", "u-1"},
                 {"preferred_username", "Ana"},  {"groups", {"staff", "shift"}}};
  std::optional<Json> key_set;  ///< Replaces the set that has `key`.
  Json user_info;
  UrlRequest token_request;
  std::atomic<bool> is_down = false;
  std::atomic<int> key_request_count = 0;
};

}  // namespace zomara::oidc
