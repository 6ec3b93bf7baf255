#pragma once

#include <cstdint>
#include <optional>

namespace zomara {

/// One poll of a breaker whose contacts agree.
struct BreakerReading {
  bool is_open = false;
  std::optional<std::uint16_t> counter;  ///< The device's own operation counter, if it has one.
  bool has_two_contacts = false;         ///< 52b confirms the position.
  /// The breaker is under local control, or its protection has tripped it and has not been reset.
  bool is_close_blocked = false;

  bool operator==(const BreakerReading&) const = default;
};

}  // namespace zomara
