#pragma once

#include <vector>

#include "common/transport/control_channel.hpp"
#include "relay/node/relay.hpp"

namespace zomara {

/// Sends a relay's reports, with the copies of an injected storm. Those for one concentrator leave
/// as one kernel buffer, so a batch costs little more than a single report.
class ReportSender {
 public:
  /// `control` carries the reports under `naive_shared_queue`, and must outlive this object.
  ReportSender(const NodeConfig& config, GridTime start_time, ControlChannel& control);

  void queue_report(const OutgoingReport& report) { queue_.push_back(report); }

  /// The sample time of the oldest queued report.
  std::optional<GridTime> get_oldest_time() const {
    return queue_.empty() ? std::nullopt : std::optional(queue_.front().report.sample_time);
  }

  void flush_reports(Now now);

  const ChannelCounters& get_counters() const { return channel_.get_counters(); }

 private:
  void send_copies(Now now, const OutgoingReport& outgoing);

  std::vector<OutgoingReport> queue_;
  double copy_credit_ = 0;  ///< The fraction of a report left over from a storm factor.
  bool uses_control_channel_;
  ControlChannel& control_;
  LinkConditions conditions_;
  SecureChannel channel_;
};

}  // namespace zomara
