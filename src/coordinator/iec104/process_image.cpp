#include "coordinator/iec104/process_image.hpp"

#include <algorithm>
#include <utility>

#include "coordinator/node/capacity.hpp"

namespace zomara::iec104 {

static_assert(ProcessImage::max_event_count > 2 * max_log_entry_count);

void ProcessImage::apply_snapshot(Snapshot snapshot) {
  for (std::size_t index = 0; index < snapshot.values.size(); ++index) {
    if (snapshot.values[index] != snapshot_.values[index]) {
      change_times_[index] = snapshot.now.monotonic;
    }
  }
  std::ranges::copy(std::exchange(snapshot.events, {}), std::back_inserter(events_));
  snapshot_ = std::move(snapshot);
}

std::size_t ProcessImage::trim_events(std::uint64_t number) {
  const std::size_t delivered_count = std::max(number, first_event_number_) - first_event_number_;
  const std::size_t dropped_count =
      std::max(events_.size() - delivered_count, max_event_count) - max_event_count;
  events_.erase(events_.begin(), events_.begin() + delivered_count + dropped_count);
  first_event_number_ += delivered_count + dropped_count;
  return dropped_count;
}

}  // namespace zomara::iec104
