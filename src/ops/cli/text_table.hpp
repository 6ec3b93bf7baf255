#pragma once

#include <string>
#include <vector>

#include "common/calendar/time_zone.hpp"
#include "ops/cli/api_client.hpp"

namespace zomara::cli {

/// The zone of every time that this process prints or parses. It starts as the system's.
TimeZone& get_display_zone();

/// Formats one JSON value for a terminal. The unit suffix of `key` sets the precision.
std::string format_value(const std::string& key, const Json& value);

/// Returns one aligned row for each of `items` under a header of `keys`, or else `empty_message`.
std::string format_table(const Json& items, const std::vector<std::string>& keys,
                         const std::string& empty_message);

/// Replaces each "{key}" in `pattern` with that field of `object`.
std::string format_fields(std::string_view pattern, const Json& object);

/// Returns the table of a page's "items", and how many it omits.
std::string format_page(const Json& page, const std::vector<std::string>& keys,
                        const std::string& empty_message);

}  // namespace zomara::cli
