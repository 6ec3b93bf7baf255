#pragma once

#include <string>
#include <vector>

#include "coordinator/api/route.hpp"

namespace zomara {

/// Returns the routes of the web console's embedded files. They hold no grid data and need no
/// token. The page may connect only to its own origin and to `coordinator_urls`.
std::vector<Route> make_console_routes(const std::vector<std::string>& coordinator_urls);

}  // namespace zomara
