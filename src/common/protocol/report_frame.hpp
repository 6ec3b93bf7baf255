#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/message.pb.h"
#include "common/protocol/report.hpp"

namespace zomara {

/// A meter's `meter_reading`, or a relay's `relay_status`.
struct SampledMessage {
  NodeId sender;
  std::shared_ptr<const wire::Message> message;
};

/// Whether `message` is repeated with new values, so that it can travel in a `ReportFrame`.
bool is_sampled(const wire::Message& message);

/// What one substation sends to one concentrator in one datagram. It depends on no other frame.
struct ReportFrame {
  std::vector<Report> reports;  ///< By feeder and then by time.
  std::vector<SampledMessage> messages;
};

/// Rounds each frequency to 61 microhertz, each voltage to 31 micro-pu and each load to 1 part in
/// 8,192 or better, and `monotonic_time` down by up to 1.05 ms. Meter readings stay exact. Returns
/// nothing if the result would exceed `max_message_size`.
std::optional<std::string> encode_report_frame(const ReportFrame& frame);

/// Returns nothing for malformed bytes or an unknown format version.
std::optional<ReportFrame> decode_report_frame(std::string_view bytes);

/// Reports carry their sender's boot id, so it is short. A restart repeats it once in 2^31.
constexpr BootId to_relay_boot_id(std::uint64_t random_bits) { return BootId{random_bits >> 33}; }

}  // namespace zomara
