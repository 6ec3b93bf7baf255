#pragma once

#include <gmock/gmock.h>

#include "common/protocol/outbox.hpp"
#include "common/transport/secure_channel.hpp"
#include "support/test_nodes.hpp"

// Linux delivers a loopback datagram before the send returns, so these tests never wait.

namespace zomara {

inline constexpr NodeId relay_id{Role::relay, 0};
inline constexpr NodeId concentrator_id{Role::concentrator, 0};
inline constexpr NodeId coordinator_id{Role::coordinator, 0};

class ChannelTest : public testing::Test {
 protected:
  ChannelTest() {
    for (const NodeId id : {relay_id, concentrator_id, coordinator_id}) {
      nodes.add_node(id);
    }
  }

  SecureChannel open_channel(NodeId id, const SocketOptions& options = {}) const {
    return {nodes.make_config(id), Channel::control, now.grid, options};
  }

  LinkConditionsWriter open_writer() const {
    return LinkConditionsWriter(nodes.make_config(relay_id).runtime_directory);
  }

  void send_payload(SecureChannel& channel, NodeId destination, std::string_view payload,
                    int copy_count = 1) const {
    for (int copy = 0; copy < copy_count; ++copy) {
      channel.queue_payload(now, destination, payload);
    }
    channel.flush_payloads(now);
  }

  std::vector<std::string> receive_all(SecureChannel& channel) const {
    std::vector<std::string> payloads;
    while (channel.receive_payloads(now, [&](NodeId, std::string_view payload) {
      payloads.emplace_back(payload);
      return true;
    })) {
    }
    return payloads;
  }

  void advance_time(Duration duration) { now = {now.monotonic + duration, now.grid + duration}; }

  TestNodes nodes;
  Now now{MonotonicTime(5s), GridTime(1000s)};
};

}  // namespace zomara
