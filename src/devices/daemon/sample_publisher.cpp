#include "devices/daemon/sample_publisher.hpp"

#include <algorithm>
#include <utility>

#include "devices/breakers/bus_status.hpp"
#include "devices/streams/stream_session.hpp"

namespace zomara {

std::size_t SamplePublisher::add_stream(std::vector<FeederId> feeders, GridTime now) {
  const GridTime time = std::max(floor_to_sample(now), to_grid_time(layout_.newest_sample_ns));
  streams_.push_back({std::move(feeders), time, time});
  return streams_.size() - 1;
}

void SamplePublisher::publish_sample(std::size_t stream_index, const StreamSample& sample,
                                     GridTime now) {
  Stream& stream = streams_[stream_index];
  stream.received_time = sample.time;
  for (std::size_t index = 0; index < stream.feeders.size(); ++index) {
    bank_.update_tracker(stream.feeders[index], [&](BreakerTracker& tracker) {
      tracker.add_measurement(sample.time, sample.measurements[index]);
    });
  }
  write_readings(stream, sample, now);
}

void SamplePublisher::write_readings(Stream& stream, const StreamSample& sample, GridTime now) {
  if (sample.time <= stream.published_time) {
    return;
  }
  for (std::size_t index = 0; index < stream.feeders.size(); ++index) {
    const BreakerTracker tracker = bank_.get_tracker(stream.feeders[index]);
    // A relay that cannot reach its breaker is blocked, so that the fleet does not count on it.
    const Measurement measurement =
        tracker.is_reachable(now) ? sample.measurements[index] : Measurement();
    layout_.write_reading(
        stream.feeders[index], sample.time,
        {static_cast<float>(measurement.frequency_hz), static_cast<float>(measurement.voltage_pu),
         static_cast<float>(measurement.load_mw), pack_breaker_status(tracker, sample.time, now)});
  }
  stream.published_time = sample.time;
  newest_time_ = std::max(newest_time_, sample.time);
  has_unannounced_samples_ = true;
}

void SamplePublisher::fill_missing_samples(GridTime now) {
  const GridTime overdue_time = get_overdue_time(now);
  for (Stream& stream : streams_) {
    if (stream.received_time < overdue_time) {
      write_readings(stream,
                     {floor_to_sample(now), std::vector<Measurement>(stream.feeders.size())}, now);
    }
  }
}

bool SamplePublisher::is_newest_sample_complete() const {
  return std::ranges::count(streams_, newest_time_ - sample_period, &Stream::published_time) == 0;
}

void SamplePublisher::announce_samples() {
  if (std::exchange(has_unannounced_samples_, false)) {
    // Relays measure their wait for a core from this time, which must exclude a stream's delay.
    layout_.announcement_ns = to_nanoseconds(std::chrono::steady_clock::now());
    layout_.announce_sample(newest_time_);
  }
}

void inherit_breaker_states(const BusLayout& layout, GridTime now, BreakerBank& bank) {
  for (const FeederId feeder : bank.list_unconfirmed_feeders()) {
    for (int age = 0; age < int{BusLayout::ring_size}; ++age) {
      const GridTime time = floor_to_sample(now) - age * sample_period;
      const std::optional<Reading> reading = layout.read_reading(feeder, time);
      if (!reading) {
        continue;
      }
      bank.update_tracker(feeder, [&](BreakerTracker& tracker) {
        inherit_breaker_status(tracker, time, reading->breaker);
      });
    }
  }
}

}  // namespace zomara
