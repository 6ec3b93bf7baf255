#include "common/transport/burst_pacer.hpp"

#include <algorithm>

namespace zomara {

void BurstPacer::pace_messages(MonotonicTime now, Outbox& outbox) {
  const auto is_paced = [&](const OutgoingMessage& outgoing) {
    return outgoing.message->body_case() == paced_body_;
  };
  std::ranges::copy_if(outbox, std::back_inserter(queue_), is_paced);
  std::erase_if(outbox, is_paced);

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
