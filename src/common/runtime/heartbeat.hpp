#pragma once

#include "common/config/node_config.hpp"
#include "common/protocol/envelope.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

inline constexpr Duration heartbeat_period = 500ms;

/// Tells every other coordinator that this process runs.
inline void append_heartbeats(const NodeConfig& config, Outbox& outbox) {
  static const BootId boot_id = generate_boot_id();
  const auto message = std::make_shared<wire::Message>();
  message->set_heartbeat_boot_id(to_index(boot_id));
  for (std::uint32_t index = 0; index < config.server_counts.coordinator_count; ++index) {
    if (const NodeId coordinator{Role::coordinator, index}; coordinator != config.self.id) {
      outbox.push_back({coordinator, message});
    }
  }
}

}  // namespace zomara
