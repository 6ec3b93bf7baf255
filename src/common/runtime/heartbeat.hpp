#pragma once

#include "common/config/node_config.hpp"
#include "common/protocol/envelope.hpp"
#include "common/protocol/outbox.hpp"
#include "common/runtime/supervisor_liveness.hpp"

namespace zomara {

inline constexpr Duration heartbeat_period = 500ms;

/// Tells every other coordinator that this process runs, and whether its supervisor has stopped.
inline void append_heartbeats(const NodeConfig& config, Outbox& outbox) {
  static const BootId boot_id = generate_boot_id();
  static const SupervisorLiveness supervisor(config.runtime_directory);
  const auto message = std::make_shared<wire::Message>();
  message->set_heartbeat_boot_id(to_index(boot_id));
  for (std::uint32_t index = 0; index < config.server_counts.coordinator_count; ++index) {
    if (const NodeId coordinator{Role::coordinator, index}; coordinator != config.self.id) {
      outbox.push_back({coordinator, message});
      if (supervisor.has_expired(std::chrono::steady_clock::now())) {
        const auto notice = std::make_shared<wire::Message>();
        notice->set_is_unsupervised(true);
        outbox.push_back({coordinator, notice});
      }
    }
  }
}

}  // namespace zomara
