#include "common/protocol/token.hpp"

#include <sodium.h>

#include "common/protocol/keys.hpp"

namespace zomara {

bool is_valid_token(std::string_view token, std::string_view expected_token) {
  const std::string digest = hash_content(token);
  return !expected_token.empty() &&
         sodium_memcmp(digest.data(), hash_content(expected_token).data(), digest.size()) == 0;
}

}  // namespace zomara
