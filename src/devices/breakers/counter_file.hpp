#pragma once

#include <map>
#include <string>
#include <string_view>

#include "devices/breakers/breaker_tracker.hpp"

namespace zomara {

using BreakerRecords = std::map<FeederId, BreakerRecord>;

std::string format_counter_file(const BreakerRecords& records);

/// Throws `InputError` for a damaged file or another format version.
BreakerRecords parse_counter_file(std::string_view text, const std::string& file_name);

}  // namespace zomara
