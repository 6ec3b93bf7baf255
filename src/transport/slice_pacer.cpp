#include "transport/slice_pacer.hpp"

#include <algorithm>

namespace zomara {
namespace {

bool is_slice(const OutgoingMessage& outgoing) { return outgoing.message->has_table_slice(); }

}  // namespace

void SlicePacer::pace_slices(MonotonicTime now, Outbox& outbox) {
  const std::int64_t batch_count = std::ranges::count_if(outbox, is_slice) / batch_size + 1;
  const Duration interval = std::min(batch_interval, max_delay / batch_count);
  std::int64_t slice_index = 0;
  for (const OutgoingMessage& outgoing : outbox) {
    if (is_slice(outgoing)) {
      queue_.push_back({now + slice_index++ / batch_size * interval, outgoing});
    }
  }
  std::erase_if(outbox, is_slice);
  for (; get_next_release_time() <= now; queue_.pop_front()) {
    outbox.push_back(std::move(queue_.front().slice));
  }
}

}  // namespace zomara
