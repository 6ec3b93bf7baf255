#include "runtime_relay/signal_coalescing.hpp"

namespace zomara {

void coalesce_signals(Outbox& outbox) {
  const wire::Message* first_timed = nullptr;
  const wire::Message* last = nullptr;
  for (const auto& [destination, message] : outbox) {
    if (message->has_incident_signal()) {
      last = message.get();
      if (first_timed == nullptr && !message->incident_signal().is_untimed()) {
        first_timed = last;
      }
    }
  }
  std::erase_if(outbox, [&](const OutgoingMessage& outgoing) {
    const wire::Message* message = outgoing.message.get();
    return message->has_incident_signal() && message != first_timed && message != last &&
           !message->incident_signal().has_notice() && !message->incident_signal().has_proposal();
  });
}

}  // namespace zomara
