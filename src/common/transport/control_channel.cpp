#include "common/transport/control_channel.hpp"

#include <optional>
#include <utility>

namespace zomara {

void ControlChannel::send_messages(Now now, Outbox& outbox) {
  const wire::Message* previous_message = nullptr;
  std::optional<Role> previous_role;
  for (const OutgoingMessage& outgoing : outbox) {
    // Incomplete bundles of notices must not wait for the messages to servers that follow them.
    const Role role = outgoing.destination.role;
    if (std::exchange(previous_role, role) == Role::relay && role != Role::relay) {
      flush_payloads(now);
    }
    if (outgoing.message.get() != previous_message) {
      outgoing.message->SerializeToString(&serialized_message_);
      previous_message = outgoing.message.get();
    }
    queue_payload(now, outgoing.destination, serialized_message_);
  }
  flush_payloads(now);
  outbox.clear();
}

bool ControlChannel::receive_messages(Now now, const Handler& handle_message) {
  return receive_payloads(now, [&](NodeId sender, std::string_view payload) {
    if (!received_message_.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
      return false;
    }
    handle_message(sender, received_message_);
    return true;
  });
}

}  // namespace zomara
