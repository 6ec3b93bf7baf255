#include "common/transport/burst_pacer.hpp"

#include <algorithm>

namespace zomara {

Outbox extract_messages(Outbox& outbox, wire::Message::BodyCase body) {
  const auto has_body = [&](const OutgoingMessage& outgoing) {
    return outgoing.message->body_case() == body;
  };
  Outbox extracted;
  std::ranges::copy_if(outbox, std::back_inserter(extracted), has_body);
  std::erase_if(outbox, has_body);
  return extracted;
}

void BurstPacer::pace_messages(MonotonicTime now, Outbox& outbox) {
  std::ranges::move(extract_messages(outbox, paced_body_), std::back_inserter(queue_));

  std::size_t retained_count = queue_.size();
  if (now >= get_next_release_time()) {
    // A caller that was busy does not catch up, because that would be a burst again.
    next_batch_time_ = now + batch_interval;
    retained_count -= std::min(retained_count, batch_size);
  }
  for (; queue_.size() > std::min(retained_count, max_queued_count); queue_.pop_front()) {
    outbox.push_back(std::move(queue_.front()));
  }
}

}  // namespace zomara
