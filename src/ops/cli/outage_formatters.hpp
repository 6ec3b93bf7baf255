#pragma once

#include <string>

#include "ops/cli/api_client.hpp"

namespace zomara::cli {

std::string format_rotating_outage(const Json& outage);
std::string format_outage_preview(const Json& preview);
std::string format_outage_report(const Json& report);

}  // namespace zomara::cli
