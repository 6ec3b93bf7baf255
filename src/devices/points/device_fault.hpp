#pragma once

#include <string>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// A device that gives no usable value for this long has a fault. It covers a breaker's travel, or
/// one request that times out and the reconnection.
inline constexpr Duration device_timeout = 500ms;

/// The limit for one response of a breaker's device.
inline constexpr Duration response_timeout = 200ms;

struct DeviceFault {
  std::string description;  ///< The device and the cause.
  std::vector<FeederId> feeders;
};

}  // namespace zomara
