#include "sim/study/virtual_concentrator.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// The report socket's buffer, as the time that the report thread needs to empty it.
constexpr Duration max_report_queue_delay = 40ms;

}  // namespace

VirtualConcentrator::VirtualConcentrator(Environment& environment, std::uint32_t index)
    : VirtualNode(environment, {Role::concentrator, index}),
      frames_in_flight_(environment.scheduler,
                        [this](std::vector<ReportFrame>& frames) { enqueue_frames(frames); }) {}

void VirtualConcentrator::restore_disk(RestartDisk disk) {
  if (disk != RestartDisk::keep) {
    disk_ = disk == RestartDisk::old ? disk_snapshot_ : CacheFiles();
  }
}

void VirtualConcentrator::start_process() {
  const Scenario& scenario = environment_.scenario;
  concentrator_.emplace(*scenario.grid, scenario.options, scenario.server_counts, get_id().index,
                        disk_);
  buffer_ = ReportBuffer(scenario.grid->feeders.size());
  queue_empty_time_ = {};
  queued_service_s_ = 0;
  start_timer(Concentrator::timer_period, [this] { handle_timer(); });
}

void VirtualConcentrator::handle_message(NodeId sender, const wire::Message& message) {
  if (environment_.scenario.options.naive_shared_queue) {
    run_after(get_queue_delay(), [this, sender, message] { process_message(sender, message); });
  } else {
    process_message(sender, message);
  }
}

void VirtualConcentrator::process_message(NodeId sender, const wire::Message& message) {
  concentrator_->handle_message(get_now(), sender, message, outbox_);
  send_messages(outbox_);
}

void VirtualConcentrator::enqueue_frames(std::vector<ReportFrame>& frames) {
  if (!is_started() || get_condition().is_inbound_lost) {
    return;
  }
  const Scenario& scenario = environment_.scenario;
  std::size_t report_count = 0;
  for (const ReportFrame& frame : frames) {
    report_count += std::max<std::size_t>(frame.reports.size(), 1);
  }
  // Frames have no repeats, but the naive design has no frames.
  const double copy_count = scenario.options.naive_shared_queue ? environment_.storm_factor : 1;
  const double service_s = report_count * copy_count / scenario.report_capacity_per_s;
  double accepted_s = service_s;
  if (!scenario.options.naive_shared_queue) {
    accepted_s = std::min(service_s, to_seconds(max_report_queue_delay) - queued_service_s_);
  }
  if (accepted_s <= 0) {
    return;
  }
  if (accepted_s < service_s) {
    const double loss_probability = 1 - accepted_s / service_s;
    Random& random = get_random(StreamKind::report_queue);
    std::erase_if(frames, [&](const ReportFrame& /*frame*/) {
      return random.draw_bernoulli(loss_probability);
    });
  }
  const Duration delay = get_queue_delay() + from_seconds(accepted_s);
  queue_empty_time_ = get_now().grid + delay;
  queued_service_s_ += accepted_s;
  run_after(delay, [this, frames = std::move(frames), accepted_s]() mutable {
    queued_service_s_ -= accepted_s;
    for (ReportFrame& frame : frames) {
      buffer_.absorb_frame(std::move(frame));
    }
  });
}

void VirtualConcentrator::handle_timer() {
  for (auto& [name, content] : concentrator_->take_cache_files(get_now())) {
    disk_[name] = std::move(content);
  }
  buffer_.take_batch(batch_);
  concentrator_->handle_reports(get_now(), batch_);
  concentrator_->handle_timer(get_now(), outbox_);
  send_messages(outbox_);
}

Duration VirtualConcentrator::get_queue_delay() const {
  return std::max(Duration(), queue_empty_time_ - get_now().grid);
}

}  // namespace zomara
