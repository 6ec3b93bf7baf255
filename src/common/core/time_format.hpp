#pragma once

#include <string>

#include <fmt/chrono.h>

#include "common/core/time.hpp"

namespace zomara {

/// Returns ISO 8601 text such as "2027-01-08T03:10:48.020Z".
inline std::string format_utc(GridTime time) {
  const Duration elapsed = time.time_since_epoch();
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(elapsed / 1s), elapsed % 1s / 1ms);
}

}  // namespace zomara
