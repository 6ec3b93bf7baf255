#include "coordinator/oidc/encoding.hpp"

#include <algorithm>

#include <sodium.h>

namespace zomara::oidc {
namespace {

constexpr int max_json_depth = 16;
constexpr std::size_t max_quoted_size = 200;

const unsigned char* to_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string encode_bytes(std::string_view bytes, int variant) {
  std::string text(sodium_base64_encoded_len(bytes.size(), variant), '\0');
  sodium_bin2base64(text.data(), text.size(), to_bytes(bytes), bytes.size(), variant);
  text.pop_back();  // The terminator.
  return text;
}

}  // namespace

std::string encode_base64(std::string_view bytes) {
  return encode_bytes(bytes, sodium_base64_VARIANT_ORIGINAL);
}

std::string encode_base64url(std::string_view bytes) {
  return encode_bytes(bytes, sodium_base64_VARIANT_URLSAFE_NO_PADDING);
}

std::optional<std::string> decode_base64url(std::string_view text) {
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &size, nullptr,
                        sodium_base64_VARIANT_URLSAFE_NO_PADDING) != 0) {
    return std::nullopt;
  }
  bytes.resize(size);
  return bytes;
}

std::string hash_to_base64url(std::string_view text) {
  std::string hash(crypto_hash_sha256_BYTES, '\0');
  crypto_hash_sha256(reinterpret_cast<unsigned char*>(hash.data()), to_bytes(text), text.size());
  return encode_base64url(hash);
}

Json parse_object(std::string_view text) {
  Json value = Json::parse(
      text, [](int depth, Json::parse_event_t, Json&) { return depth <= max_json_depth; }, false);
  return value.is_object() ? std::move(value) : Json::object();
}

const Json& get_member(const Json& object, const std::string& key) {
  static const Json null;
  const auto member = object.find(key);
  return member == object.end() ? null : *member;
}

std::string get_text(const Json& object, const std::string& key) {
  const Json& value = get_member(object, key);
  return value.is_string() ? value.get<std::string>() : "";
}

bool contains_text(const Json& value, const std::string& text) {
  return value.is_array() ? std::find(value.begin(), value.end(), text) != value.end()
                          : value == text;
}

std::string quote_value(const Json& value) {
  return value.dump(-1, ' ', true, Json::error_handler_t::replace).substr(0, max_quoted_size);
}

}  // namespace zomara::oidc
