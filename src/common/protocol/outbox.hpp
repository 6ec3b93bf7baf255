#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "common/core/ids.hpp"
#include "common/protocol/message.pb.h"

namespace zomara {

inline constexpr std::size_t max_datagram_size = 1400;

/// The largest serialized `wire::Message`. The rest of a datagram is for authentication.
inline constexpr std::size_t max_message_size = 1340;

/// One of the datagrams in which a message travels over a slow link.
struct FragmentIndex {
  std::uint32_t substation = 0;  ///< Its link has one message in fragments at a time.
  std::uint8_t index = 0;
  std::uint8_t count = 1;

  bool is_last() const { return index + 1 == count; }
  bool operator==(const FragmentIndex&) const = default;
};

/// A message for the control channel. Delivery may lose, duplicate or reorder it. A fan-out shares
/// one `message`, which the transport serializes once.
struct OutgoingMessage {
  NodeId destination;
  std::shared_ptr<const wire::Message> message;
  /// For each fragment in turn, the sender lists the same relays of one substation consecutively.
  FragmentIndex fragment;
};

/// Node logic appends to it, and its driver sends and clears it.
using Outbox = std::vector<OutgoingMessage>;

inline std::vector<NodeId> list_node_ids(Role role, std::uint32_t node_count) {
  std::vector<NodeId> ids;
  ids.reserve(node_count);
  for (std::uint32_t index = 0; index < node_count; ++index) {
    ids.push_back({role, index});
  }
  return ids;
}

inline void send_to_each(std::span<const NodeId> destinations,
                         const std::shared_ptr<const wire::Message>& message, Outbox& outbox) {
  for (const NodeId destination : destinations) {
    outbox.push_back({destination, message});
  }
}

}  // namespace zomara
