#include "devices/daemon/unit_publisher.hpp"

#include "devices/streams/stream_session.hpp"

namespace zomara {

std::size_t UnitPublisher::add_stream(const std::vector<UnitPoints>& rows, GridTime now) {
  UnitFrame& frame = frames_.emplace_back(UnitFrame{get_overdue_time(now)});
  for (const UnitPoints& points : rows) {
    frame.entries.push_back({points.unit});
  }
  return frames_.size() - 1;
}

void UnitPublisher::publish_sample(std::size_t stream_index, const StreamSample& sample) {
  UnitFrame& frame = frames_[stream_index];
  if (sample.time > frame.time) {
    frame.time = sample.time;
    for (std::size_t index = 0; index < frame.entries.size(); ++index) {
      frame.entries[index].sample = sample.units[index];
    }
    bus_.publish_frame(frame);
  }
}

void UnitPublisher::fill_missing_samples(GridTime now) {
  const GridTime overdue_time = get_overdue_time(now);
  for (std::size_t index = 0; index < frames_.size(); ++index) {
    if (frames_[index].time < overdue_time) {
      publish_sample(index, {.time = overdue_time,
                             .units = std::vector(frames_[index].entries.size(),
                                                  UnitSample{UnitStatus::unknown})});
    }
  }
}

}  // namespace zomara
