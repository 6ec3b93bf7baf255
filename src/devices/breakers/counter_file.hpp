#pragma once

#include <map>
#include <string>
#include <string_view>

#include "common/core/ids.hpp"
#include "devices/breakers/counter_record.hpp"

namespace zomara {

using CounterRecords = std::map<FeederId, CounterRecord>;

std::string format_counter_file(const CounterRecords& records);

/// Throws `InputError` for a damaged file or another format version.
CounterRecords parse_counter_file(std::string_view text, const std::string& file_name);

}  // namespace zomara
