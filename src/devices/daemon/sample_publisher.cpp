#include "devices/daemon/sample_publisher.hpp"

#include <algorithm>
#include <utility>

#include "devices/streams/stream_session.hpp"

namespace zomara {

std::size_t SamplePublisher::add_stream(std::vector<FeederId> feeders, GridTime now) {
  streams_.push_back(
      {std::move(feeders), std::max(floor_to_sample(now), to_grid_time(layout_.newest_sample_ns))});
  return streams_.size() - 1;
}

void SamplePublisher::publish_sample(std::size_t stream_index, const StreamSample& sample,
                                     GridTime now) {
  Stream& stream = streams_[stream_index];
  if (sample.time <= stream.published_time) {
    return;
  }
  for (std::size_t index = 0; index < stream.feeders.size(); ++index) {
    const BreakerTracker tracker = bank_.get_tracker(stream.feeders[index]);
    const BreakerStatus status = tracker.get_status(sample.time, now);
    // A relay that cannot reach its breaker is blocked, so that the fleet does not count on it.
    const Measurement measurement =
        tracker.is_reachable(now) ? sample.measurements[index] : Measurement();
    layout_.write_reading(
        stream.feeders[index], sample.time,
        {static_cast<float>(measurement.frequency_hz), static_cast<float>(measurement.voltage_pu),
         static_cast<float>(measurement.load_mw),
         pack_breaker(status.state) | (status.is_saved ? 0 : unsaved_counter_flag) |
             (status.is_known ? 0 : unknown_breaker_flag)});
  }
  stream.published_time = sample.time;
  newest_time_ = std::max(newest_time_, sample.time);
  has_unannounced_samples_ = true;
}

void SamplePublisher::fill_missing_samples(GridTime now) {
  // An interpolated sample needs a frame that is stamped up to one sample period after it.
  const GridTime time = floor_to_sample(now - max_frame_age - sample_period);
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    if (streams_[index].published_time < time) {
      publish_sample(index, {time, std::vector<Measurement>(streams_[index].feeders.size())}, now);
    }
  }
}

bool SamplePublisher::is_newest_sample_complete() const {
  return std::ranges::count(streams_, newest_time_ - sample_period, &Stream::published_time) == 0;
}

void SamplePublisher::announce_samples() {
  if (std::exchange(has_unannounced_samples_, false)) {
    layout_.announce_sample(newest_time_);
  }
}

}  // namespace zomara
