#include "transport/control_channel.hpp"

namespace zomara {

void ControlChannel::send_messages(Now now, Outbox& outbox) {
  const wire::Message* previous_message = nullptr;
  for (const OutgoingMessage& outgoing : outbox) {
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
