#include "common/config/oidc_config.hpp"

#include <fmt/core.h>

#include "common/config/fields.hpp"
#include "common/config/url.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_text_size = 1'024;
constexpr std::size_t max_grant_count = 1'000;

std::string read_text(const TomlTable& table, std::string_view key,
                      const std::optional<std::string>& default_value = {}) {
  std::string text = table.get_string(key, default_value);
  if (text.empty() || text.size() > max_text_size) {
    table.throw_error(
        key, fmt::format("{} must have 1 to {} bytes, got {}", key, max_text_size, text.size()));
  }
  return text;
}

}  // namespace

OidcConfig read_oidc_config(const TomlTable& table, const std::filesystem::path& path) {
  OidcConfig config{.issuer = read_url_field(table, "issuer"),
                    .client_id = read_text(table, "client_id"),
                    .client_secret = read_secret_field(table, "client_secret", path)};
  if (config.issuer.find_first_of("?#") != std::string::npos) {
    table.throw_error("issuer", "issuer must have no query and no fragment");
  }
  config.api_audience = read_text(table, "api_audience", config.client_id);
  config.scope = read_text(table, "scope", config.scope);
  if ((' ' + config.scope + ' ').find(" openid ") == std::string::npos) {
    table.throw_error("scope", fmt::format("scope must include openid, got \"{}\"", config.scope));
  }
  config.name_claim = read_text(table, "name_claim", config.name_claim);
  config.role_claim = read_text(table, "role_claim", config.role_claim);
  config.session_duration_s =
      table.get_number("session_duration_s", {60, 604'800}, config.session_duration_s);
  for (const TomlTable& grant : table.get_tables("grant")) {
    config.grants.push_back({to_id<Access>(grant.get_choice("role", account_role_names)),
                             read_text(grant, "claim_value")});
    grant.reject_unknown_keys();
  }
  table.reject_unknown_keys();
  if (config.grants.empty() || config.grants.size() > max_grant_count) {
    table.throw_error("grant", fmt::format("expected 1 to {} [[oidc.grant]] tables, got {}",
                                           max_grant_count, config.grants.size()));
  }
  return config;
}

std::string format_oidc_config(const OidcConfig& config) {
  std::string text = "\n[oidc]\n" + format_string_field("issuer", config.issuer) +
                     format_string_field("client_id", config.client_id) +
                     format_string_field("client_secret", config.client_secret) +
                     format_string_field("api_audience", config.api_audience) +
                     format_string_field("scope", config.scope) +
                     format_string_field("name_claim", config.name_claim) +
                     format_string_field("role_claim", config.role_claim) +
                     fmt::format("session_duration_s = {}\n", config.session_duration_s);
  for (const RoleGrant& grant : config.grants) {
    text += "\n[[oidc.grant]]\n" +
            format_string_field("role", account_role_names.at(to_index(grant.role))) +
            format_string_field("claim_value", grant.claim_value);
  }
  return text;
}

}  // namespace zomara
