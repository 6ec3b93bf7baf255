#include "coordinator/oidc/jwt.hpp"

#include <algorithm>
#include <array>

#include <cjose/cjose.h>
#include <fmt/format.h>

namespace zomara::oidc {
namespace {

/// Asymmetric only: with HS256, whoever has the client's secret could write tokens.
constexpr std::array<std::string_view, 9> algorithms = {"RS256", "RS384", "RS512", "PS256", "PS384",
                                                        "PS512", "ES256", "ES384", "ES512"};
constexpr std::size_t min_rsa_bit_count = 2'048;
constexpr std::size_t max_key_count = 100;
/// OpenID Connect Core, section 2.
constexpr std::size_t max_subject_size = 255;

Json parse_header(std::string_view token) {
  Json header = parse_object(decode_base64url(token.substr(0, token.find('.'))).value_or(""));
  if (header.empty() || std::ranges::count(token, '.') != 2) {
    throw TokenError("The token is not a signed JWT.");
  }
  if (std::ranges::count(algorithms, get_text(header, "alg")) == 0) {
    throw TokenError(fmt::format("The token's algorithm is {}, expected one of {}.",
                                 quote_value(get_member(header, "alg")),
                                 fmt::join(algorithms, ", ")));
  }
  if (header.contains("crit")) {
    throw TokenError(
        fmt::format("The token needs the unsupported extensions {}.", quote_value(header["crit"])));
  }
  return header;
}

}  // namespace

struct KeySet::Key {
  std::string id;
  std::string type;
  std::string algorithm;  ///< Empty if the key does not restrict it.
  std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)> jwk{nullptr, cjose_jwk_release};
};

KeySet::KeySet(const Json& document) {
  for (const Json& member : get_member(document, "keys")) {
    Key key{get_text(member, "kid"), get_text(member, "kty"), get_text(member, "alg")};
    if ((key.type != "RSA" && key.type != "EC") || get_text(member, "use") == "enc" ||
        keys_.size() == max_key_count) {
      continue;
    }
    const std::string text = member.dump();
    cjose_err error{};
    key.jwk.reset(cjose_jwk_import(text.data(), text.size(), &error));
    if (key.jwk &&
        (key.type == "EC" || cjose_jwk_get_keysize(key.jwk.get(), &error) >= min_rsa_bit_count)) {
      keys_.push_back(std::make_shared<const Key>(std::move(key)));
    }
  }
}

Json KeySet::verify_token(std::string_view token) const {
  const Json header = parse_header(token);
  const std::string algorithm = get_text(header, "alg");
  const std::string key_id = get_text(header, "kid");
  for (const auto& key : keys_) {
    if ((!key_id.empty() && key->id != key_id) ||
        key->type != (algorithm.starts_with("ES") ? "EC" : "RSA") ||
        (!key->algorithm.empty() && key->algorithm != algorithm)) {
      continue;
    }
    cjose_err error{};
    const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> jws(
        cjose_jws_import(token.data(), token.size(), &error), cjose_jws_release);
    std::uint8_t* payload = nullptr;
    std::size_t size = 0;
    if (jws && cjose_jws_verify(jws.get(), key->jwk.get(), &error) &&
        cjose_jws_get_plaintext(jws.get(), &payload, &size, &error)) {
      return parse_object({reinterpret_cast<const char*>(payload), size});
    }
  }
  throw UnknownKeyError(
      fmt::format("No key of the provider verifies the token's signature (alg {}, kid {}).",
                  algorithm, quote_value(get_member(header, "kid"))));
}

void check_claims(const Json& claims, const std::string& issuer, const std::string& audience,
                  double now_s) {
  if (const Json& value = get_member(claims, "iss"); value != issuer) {
    throw TokenError(
        fmt::format("The token's issuer is {}, expected \"{}\".", quote_value(value), issuer));
  }
  if (const Json& value = get_member(claims, "aud"); !contains_text(value, audience)) {
    throw TokenError(
        fmt::format("The token's audience is {}, expected \"{}\".", quote_value(value), audience));
  }
  const Json& expiry_s = get_member(claims, "exp");
  if (!expiry_s.is_number()) {
    throw TokenError(
        fmt::format("The token's expiry is {}, expected a number.", quote_value(expiry_s)));
  }
  if (const double age_s = now_s - expiry_s.get<double>(); age_s >= clock_tolerance_s) {
    throw TokenError(fmt::format("The token expired {:.0f} s ago.", age_s));
  }
  if (const Json& start_s = get_member(claims, "nbf");
      !start_s.is_null() && !(start_s.is_number() && start_s <= now_s + clock_tolerance_s)) {
    throw TokenError(fmt::format("The token is not valid before {}, and the time is {:.0f}.",
                                 quote_value(start_s), now_s));
  }
  if (const std::string subject = get_text(claims, "sub");
      subject.empty() || subject.size() > max_subject_size) {
    throw TokenError(fmt::format("The token's sub must be a string of 1 to {} bytes, got {}.",
                                 max_subject_size, quote_value(get_member(claims, "sub"))));
  }
}

}  // namespace zomara::oidc
