#pragma once

#include "common/bus/layout.hpp"
#include "devices/daemon/breaker_bank.hpp"
#include "devices/streams/measurement.hpp"

namespace zomara {

/// Writes each stream's samples to the process bus as they arrive, so no stream waits for another.
class SamplePublisher {
 public:
  SamplePublisher(BusLayout& layout, BreakerBank& bank) : layout_(layout), bank_(bank) {}

  /// Returns the stream's index.
  std::size_t add_stream(std::vector<FeederId> feeders, GridTime now);

  void publish_sample(std::size_t stream_index, const StreamSample& sample, GridTime now);

  /// Publishes an invalid sample for each stream that is overdue, so its relays keep reporting
  /// their breakers. It is a current sample, because concentrators would wait for a late one.
  void fill_missing_samples(GridTime now);

  bool has_unannounced_samples() const { return has_unannounced_samples_; }
  /// True once no stream lacks only the newest sample.
  bool is_newest_sample_complete() const;
  /// Wakes the relays if there are unannounced samples.
  void announce_samples();

 private:
  struct Stream {
    std::vector<FeederId> feeders;
    GridTime published_time;
    GridTime received_time;  ///< Of the newest sample from the device.
  };

  void write_readings(Stream& stream, const StreamSample& sample, GridTime now);

  BusLayout& layout_;
  BreakerBank& bank_;
  std::vector<Stream> streams_;
  GridTime newest_time_;
  bool has_unannounced_samples_ = false;
};

/// Confirms each breaker of `bank` with the newest saved state that the previous gateway published,
/// if that is still in the ring at `now`. A failover then needs no coordinator.
void inherit_breaker_states(const BusLayout& layout, GridTime now, BreakerBank& bank);

}  // namespace zomara
