#pragma once

#include <atomic>
#include <mutex>
#include <stop_token>
#include <utility>
#include <vector>

#include "common/bus/clock.hpp"
#include "common/transport/secure_channel.hpp"
#include "concentrator/reports/report_buffer.hpp"

namespace zomara {

/// A concentrator's report socket and the buffer behind it. One thread receives, and another takes
/// batches; the lock between them is never held across a system call or authentication.
class ReportReceiver {
 public:
  static constexpr SocketOptions default_options{.use_receive_offload = true};
  static constexpr Duration urgent_batching_delay = 1ms;

  ReportReceiver(const NodeConfig& config, std::size_t feeder_count, GridTime start_time,
                 const SocketOptions& options = default_options);

  /// Receives one batch. Returns true if more may be waiting.
  bool receive_reports(Now now);

  void receive_until_stopped(const std::stop_token& stop, const HostClock& clock);

  /// For a report that arrived on the control channel.
  void absorb_report(NodeId sender, const Report& report);

  /// In a disturbance a round waits for the reports, so the thread pauses for less time.
  void record_disturbance(MonotonicTime now) { disturbance_time_ = now; }

  /// For a large shard, whose batches are full even then. Call it before the thread starts.
  void set_always_urgent() { is_always_urgent_ = true; }

  void set_links(SubstationLinks* links) { channel_.set_links(links); }

  void take_batch(ReportBatch& batch);

  const ChannelCounters& get_counters() const { return channel_.get_counters(); }

 private:
  void set_hosts(const NodeConfig& config);
  /// A bus node speaks only for the relays and meters of its own host. Returns true if `frame` had
  /// no others.
  bool remove_foreign_sources(NodeId sender, ReportFrame& frame);
  bool add_payload(NodeId sender, std::string_view payload);

  ConfigSubscription config_updates_;
  NodeMap<std::uint32_t> hosts_;
  SecureChannel channel_;
  std::vector<ReportFrame> received_frames_;
  std::vector<std::pair<NodeId, Report>> received_reports_;
  std::mutex buffer_mutex_;
  ReportBuffer buffer_;
  bool is_always_urgent_ = false;
  std::atomic<MonotonicTime> disturbance_time_;
};

}  // namespace zomara
