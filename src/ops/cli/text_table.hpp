#pragma once

#include <string>
#include <vector>

#include "ops/cli/api_client.hpp"

namespace zomara::cli {

/// Formats one JSON value for a terminal. The unit suffix of `key` sets the precision.
std::string format_value(const std::string& key, const Json& value);

/// Returns one aligned row for each of `items` under a header of `keys`, or else `empty_message`.
std::string format_table(const Json& items, const std::vector<std::string>& keys,
                         const std::string& empty_message);

}  // namespace zomara::cli
