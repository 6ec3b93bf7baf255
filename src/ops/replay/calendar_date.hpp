#pragma once

#include <string>

namespace zomara {

/// False if `next` is not the day after `previous` in any of the orders year-month-day,
/// day-month-year and month-day-year. True if either is in an unknown notation.
bool may_be_consecutive_dates(const std::string& previous, const std::string& next);

}  // namespace zomara
