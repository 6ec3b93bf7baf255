#include "concentrator/daemon/report_receiver.hpp"

#include <algorithm>
#include <thread>

#include "common/transport/scheduling.hpp"
#include "common/transport/wait.hpp"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {
namespace {

/// The pause after the socket is drained. Without it nearly every report wakes the thread.
constexpr Duration batching_delay = 4ms;
constexpr Duration stop_poll_period = 50ms;

}  // namespace

ReportReceiver::ReportReceiver(const NodeConfig& config, std::size_t feeder_count,
                               GridTime start_time, const SocketOptions& options)
    : config_updates_(config),
      channel_(config, Channel::report, start_time, options),
      buffer_(feeder_count) {
  set_hosts(config);
}

void ReportReceiver::set_hosts(const NodeConfig& config) {
  hosts_ = {};
  for (const Peer& peer : config.peers) {
    hosts_.add_value(peer.id) = peer.host_index;
  }
}

bool ReportReceiver::remove_foreign_sources(NodeId sender, ReportFrame& frame) {
  const std::uint32_t* sender_host = hosts_.find_value(sender);
  const auto is_foreign = [&](NodeId source) {
    const std::uint32_t* host = hosts_.find_value(source);
    return host == nullptr || sender_host == nullptr || *host != *sender_host;
  };
  return std::erase_if(frame.messages,
                       [&](const SampledMessage& item) { return is_foreign(item.sender); }) +
             std::erase_if(
                 frame.reports,
                 [&](const Report& report) { return is_foreign(to_node(report.feeder)); }) ==
         0;
}

bool ReportReceiver::add_payload(NodeId sender, std::string_view payload) {
  if (sender.role != Role::bus) {
    const std::optional<Report> report = decode_report(payload);
    if (report) {
      received_reports_.emplace_back(sender, *report);
    }
    return report.has_value();
  }
  std::optional<ReportFrame> frame = decode_report_frame(payload);
  if (!frame) {
    return false;
  }
  // During a revision, a host may run a relay that this node does not know yet.
  const bool is_valid = remove_foreign_sources(sender, *frame);
  received_frames_.push_back(std::move(*frame));
  return is_valid;
}

bool ReportReceiver::receive_reports(Now now) {
  if (const auto config = config_updates_.take_update()) {
    set_hosts(*config);
  }
  received_reports_.clear();
  received_frames_.clear();
  const bool has_more =
      channel_.receive_payloads(now, std::bind_front(&ReportReceiver::add_payload, this));
  const std::scoped_lock lock(buffer_mutex_);
  for (ReportFrame& frame : received_frames_) {
    buffer_.absorb_frame(std::move(frame));
  }
  for (const auto& [sender, report] : received_reports_) {
    buffer_.absorb_report(sender, report);
  }
  return has_more;
}

void ReportReceiver::receive_until_stopped(const std::stop_token& stop, const HostClock& clock) {
  // A round excludes a relay whose reports are late, so they are urgent. A backlog is not: a storm
  // must not starve the coordinator and the store on the same host.
  std::optional<ThreadPriority> priority;
  MonotonicTime wake_time = clock.get_now().monotonic;
  while (!stop.stop_requested()) {
    const Now now = clock.get_now();
    const ThreadPriority required = now.monotonic - wake_time < batching_delay
                                        ? ThreadPriority::urgent
                                        : ThreadPriority::server;
    if (std::exchange(priority, required) != required) {
      set_thread_priority(required);
    }
    if (!receive_reports(now)) {
      const bool is_urgent =
          is_always_urgent_ ||
          now.monotonic < disturbance_time_.load() + 2 * ShedSchedule::summary_period;
      std::this_thread::sleep_for(is_urgent ? urgent_batching_delay : batching_delay);
      wait_until_readable({channel_.get_descriptor()}, std::min(now.monotonic + stop_poll_period,
                                                                channel_.get_next_release_time()));
      wake_time = clock.get_now().monotonic;
    }
  }
}

void ReportReceiver::absorb_report(NodeId sender, const Report& report) {
  const std::scoped_lock lock(buffer_mutex_);
  buffer_.absorb_report(sender, report);
}

void ReportReceiver::take_batch(ReportBatch& batch) {
  const std::scoped_lock lock(buffer_mutex_);
  buffer_.take_batch(batch);
}

}  // namespace zomara
