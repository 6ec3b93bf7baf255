#include "sim/study/virtual_concentrator.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

/// The report socket's buffer, as the time that the report thread needs to empty it.
constexpr Duration max_report_queue_delay = 40ms;

}  // namespace

VirtualConcentrator::VirtualConcentrator(Environment& environment, std::uint32_t index)
    : VirtualNode(environment, {Role::concentrator, index}),
      reports_in_flight_(environment.scheduler,
                         [this](std::vector<Report>& reports) { enqueue_reports(reports); }) {}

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

void VirtualConcentrator::enqueue_reports(std::vector<Report>& reports) {
  if (!is_started() || get_condition().is_inbound_lost) {
    return;
  }
  const Scenario& scenario = environment_.scenario;
  const double service_s =
      reports.size() * environment_.storm_factor / scenario.report_capacity_per_s;
  double accepted_s = service_s;
  if (!scenario.options.naive_shared_queue) {
    accepted_s = std::min(service_s, to_seconds(max_report_queue_delay) - queued_service_s_);
  }
  if (accepted_s <= 0) {
    return;
  }
  if (accepted_s < service_s) {
    const double loss_probability = std::pow(1 - accepted_s / service_s, environment_.storm_factor);
    Random& random = get_random(StreamKind::report_queue);
    std::erase_if(
        reports, [&](const Report& /*report*/) { return random.draw_bernoulli(loss_probability); });
  }
  const Duration delay = get_queue_delay() + from_seconds(accepted_s);
  queue_empty_time_ = get_now().grid + delay;
  queued_service_s_ += accepted_s;
  run_after(delay, [this, reports, accepted_s] {
    queued_service_s_ -= accepted_s;
    for (const Report& report : reports) {
      buffer_.absorb_report(to_node(report.feeder), report);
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
