#pragma once

#include "ops/cli/api_client.hpp"

namespace zomara::cli {

/// Splits each of `arguments` at its commas, unless it is the whole name of a feeder or, if `key`
/// is "lines" or "units", of one of those. Throws `InputError` if no name remains.
Json split_name_lists(ApiClient& client, const std::string& key, const Json& arguments);

}  // namespace zomara::cli
