#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"
#include "common/process/resource_usage.hpp"

namespace zomara {

struct HostUsage {
  GridTime time;
  std::map<Role, ResourceUsage> roles;
  double sent_byte_count = 0;
  std::vector<std::string> failures;  ///< Such as nodes that ended by themselves.
};

}  // namespace zomara
