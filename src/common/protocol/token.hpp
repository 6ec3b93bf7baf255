#pragma once

#include <string>
#include <string_view>

namespace zomara {

/// Returns `byte_count` random bytes, at most 32, in hexadecimal.
std::string generate_token(std::size_t byte_count = 24);

/// Compares digests, so the time taken reveals neither the content nor the length of
/// `expected_token`. An empty `expected_token` matches nothing.
bool is_valid_token(std::string_view token, std::string_view expected_token);

}  // namespace zomara
