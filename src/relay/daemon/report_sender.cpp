#include "relay/daemon/report_sender.hpp"

#include <algorithm>

#include "common/protocol/packing.hpp"

namespace zomara {

ReportSender::ReportSender(const NodeConfig& config, GridTime start_time, ControlChannel& control)
    : uses_control_channel_(config.options.naive_shared_queue),
      control_(control),
      conditions_(config),
      channel_(config, Channel::report, start_time, {.receive_batch_size = 1}) {}

void ReportSender::flush_reports(Now now) {
  std::ranges::sort(queue_, {}, [](const OutgoingReport& outgoing) {
    return std::pair(outgoing.destination, outgoing.report.sample_time);
  });
  for (const OutgoingReport& outgoing : queue_) {
    send_copies(now, outgoing);
  }
  channel_.flush_payloads(now);
  queue_.clear();
}

void ReportSender::send_copies(Now now, const OutgoingReport& outgoing) {
  copy_credit_ += conditions_.get_storm_factor();
  const auto copy_count = static_cast<std::size_t>(copy_credit_);
  copy_credit_ -= static_cast<double>(copy_count);

  const EncodedReport encoded = encode_report(outgoing.report);
  if (uses_control_channel_) {
    const auto message = std::make_shared<wire::Message>();
    message->set_report(encoded.data(), encoded.size());
    Outbox outbox(copy_count, {outgoing.destination, message});
    control_.send_messages(now, outbox);
    return;
  }
  for (std::size_t copy = 0; copy < copy_count; ++copy) {
    channel_.queue_payload(now, outgoing.destination, view_bytes(encoded));
  }
}

}  // namespace zomara
