#pragma once

#include "common/bus/envelope_queue.hpp"
#include "common/transport/secure_channel.hpp"

namespace zomara {

/// Sends what a host's relays and meters have queued as one frame for each substation and
/// concentrator, under the bus node's key. Each value keeps the identity of the queue that it came
/// from, so no relay speaks for another. Not thread-safe, except for its counters.
class FrameSender {
 public:
  /// `config` is that of a bus node.
  explicit FrameSender(const NodeConfig& config);

  /// Sends the frames that are due, unless the other lane has.
  void send_frames(Now now);

  /// Whether a report is queued, or a running source has yet to report `newest_sample_time`.
  bool has_pending_reports(GridTime newest_sample_time) const;

  const ChannelCounters& get_counters() const { return channel_.get_counters(); }

 private:
  struct Source {
    NodeId id;
    std::shared_ptr<RelayQueues> queues;
    std::uint32_t uplink_number = 0;
  };

  void set_sources(const NodeConfig& config);
  /// Sorts `sources_` by uplink, if one has declared another.
  void group_sources();
  void send_uplink_frames(Now now, std::span<const Source> sources);
  void add_envelope(GridTime now, const Source& source, const RoutedEnvelope& envelope);

  ConfigSubscription config_updates_;
  double link_kbit_s_;
  std::uint32_t concentrator_count_;
  std::vector<Source> sources_;
  std::vector<SourceProgress> progress_;
  FrameAssembler assembler_;
  SecureChannel channel_;
};

}  // namespace zomara
