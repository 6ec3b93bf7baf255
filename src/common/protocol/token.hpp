#pragma once

#include <string_view>

namespace zomara {

/// Compares digests, so the time taken reveals neither the content nor the length of
/// `expected_token`. An empty `expected_token` matches nothing.
bool is_valid_token(std::string_view token, std::string_view expected_token);

}  // namespace zomara
