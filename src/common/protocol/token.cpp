#include "common/protocol/token.hpp"

#include <sodium.h>

#include "common/protocol/keys.hpp"

namespace zomara {

std::string generate_token(std::size_t byte_count) {
  const KeySeed bytes = generate_key_seed();
  std::string text(2 * bytes.size(), '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text.substr(0, 2 * byte_count);
}

bool is_valid_token(std::string_view token, std::string_view expected_token) {
  const std::string digest = hash_content(token);
  return !expected_token.empty() &&
         sodium_memcmp(digest.data(), hash_content(expected_token).data(), digest.size()) == 0;
}

}  // namespace zomara
