#pragma once

#include <optional>

#include "concentrator/reports/concentrator.hpp"
#include "sim/study/virtual_node.hpp"

namespace zomara {

/// Drives a `Concentrator`, and models its report thread as a queue with a finite service rate.
class VirtualConcentrator : public VirtualNode {
 public:
  VirtualConcentrator(Environment& environment, std::uint32_t index);

  void send_frame(Duration delay, ReportFrame frame) {
    frames_in_flight_.push_item(network_latency.maximum + delay, std::move(frame));
  }

  void snapshot_disk() override { disk_snapshot_ = disk_; }

 private:
  void restore_disk(RestartDisk disk) override;
  void start_process() override;
  void handle_message(NodeId sender, const wire::Message& message) override;
  void process_message(NodeId sender, const wire::Message& message);
  void enqueue_frames(std::vector<ReportFrame>& frames);
  void handle_timer();
  Duration get_queue_delay() const;

  std::optional<Concentrator> concentrator_;
  CacheFiles disk_;
  CacheFiles disk_snapshot_;
  DelayQueue<ReportFrame> frames_in_flight_;
  GridTime queue_empty_time_;
  double queued_service_s_ = 0;
  ReportBuffer buffer_{0};
  ReportBatch batch_;
  Outbox outbox_;
};

}  // namespace zomara
