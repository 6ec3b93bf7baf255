#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/api/route.hpp"

namespace zomara {

/// A request's path and query, percent-decoded.
struct RequestTarget {
  std::vector<std::string> segments;
  Parameters query;
};

/// Throws `InputError` for a bad escape or a repeated query parameter.
RequestTarget parse_target(std::string_view target);

/// Returns the path parameters if `segments` match `pattern`, a `Route::path`.
std::optional<Parameters> match_path(std::string_view pattern,
                                     const std::vector<std::string>& segments);

}  // namespace zomara
