#pragma once

#include <map>

#include "common/core/time.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

/// Sends a changed command at once, and repeats the others no more often than their lifetime needs.
class UnitCommandSender {
 public:
  /// Sets the expiry of `command`.
  void send_command(GridTime now, wire::UnitCommand command, Outbox& outbox);

 private:
  std::map<std::uint32_t, wire::UnitCommand> sent_commands_;  ///< The newest of each unit.
};

}  // namespace zomara
