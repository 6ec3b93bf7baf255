#pragma once

#include <optional>
#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

namespace zomara::oidc {

using Json = nlohmann::json;

std::string encode_base64(std::string_view bytes);
std::string encode_base64url(std::string_view bytes);
std::optional<std::string> decode_base64url(std::string_view text);

/// Returns the SHA-256 hash of `text` in base64url, which is PKCE's method S256.
std::string hash_to_base64url(std::string_view text);

/// Returns an empty object unless `text` is a JSON object. Values deeper than 16 are dropped.
Json parse_object(std::string_view text);

/// Returns the member `key` of `object`, or null.
const Json& get_member(const Json& object, const std::string& key);

/// Returns the member `key` of `object` if it is a string, and otherwise an empty string.
std::string get_text(const Json& object, const std::string& key);

/// Returns true if `value` is `text`, or an array that has it.
bool contains_text(const Json& value, const std::string& text);

/// Formats a foreign value for a message, as at most 200 ASCII characters.
std::string quote_value(const Json& value);

}  // namespace zomara::oidc
