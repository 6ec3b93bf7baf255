#pragma once

#include <functional>

#include "common/core/grid.hpp"
#include "common/protocol/report_frame.hpp"
#include "common/protocol/routing.hpp"

namespace zomara {

/// Names the nodes that share frames and a link: the first feeder of their substation.
enum class UplinkId : std::uint32_t {};

constexpr UplinkId to_uplink(FeederId first_feeder) { return UplinkId{to_index(first_feeder)}; }

/// For the meter of a unit at a bus with no relay.
constexpr UplinkId to_uplink(UnitId unit) {
  return to_id<UplinkId>(max_feeder_count + to_index(unit));
}

/// Collects what the relays and meters of one substation have sent since its last frames. It drops
/// repeats, so a storm adds nothing to a frame.
class FrameAssembler {
 public:
  using Sender = std::function<void(NodeId concentrator, std::string_view payload)>;

  void add_report(NodeId concentrator, const Report& report);

  /// `message.message` satisfies `is_sampled`.
  void add_message(NodeId concentrator, SampledMessage message);

  /// A meter's readings go to both concentrators of its uplink.
  void add_meter_reading(UplinkId uplink, std::uint32_t concentrator_count,
                         const SampledMessage& message);

  /// For a link that cannot carry every report. Of a backlog it keeps each relay's newest report,
  /// and three reports of every sample of the last `max_frame_span`.
  void thin_reports();

  /// Sends one frame to each concentrator, or more if they would not fit their datagrams.
  void send_frames(const Sender& send_payload);

 private:
  ReportFrame& get_frame(NodeId concentrator);

  std::vector<std::pair<NodeId, ReportFrame>> frames_;  ///< In order of the concentrators.
};

}  // namespace zomara
