#pragma once

#include <deque>
#include <functional>

#include "common/protocol/frame_assembler.hpp"
#include "common/protocol/uplink_schedule.hpp"
#include "sim/study/environment.hpp"

namespace zomara {

/// The bus nodes of every substation, as senders of its frames. No scenario fails them.
class VirtualGateways {
 public:
  /// `frame` has been encoded and decoded, and arrives after `delay`.
  using Receiver = std::function<void(NodeId concentrator, Duration delay, ReportFrame frame)>;

  VirtualGateways(Environment& environment, Receiver receive_frame);

  void add_report(NodeId concentrator, const Report& report);

  void add_meter_reading(UnitId unit, std::shared_ptr<const wire::Message> message);

  /// Removes the messages of `relay` that travel in frames, and those that its link has no room
  /// for.
  void filter_messages(FeederId relay, Outbox& outbox);

 private:
  struct Uplink {
    UplinkId id{};
    NodeId first_source;
    std::vector<SourceProgress> sources;  ///< The relays by breaker, and then the meters.
    FrameAssembler assembler;
    UplinkSchedule schedule;
    GridTime check_time = GridTime::max();  ///< Of the earliest task that will send its frames.
    GridTime heartbeat_time;
  };

  struct MeterSource {
    Uplink* uplink = nullptr;
    std::size_t index = 0;
  };

  GridTime get_time() const { return environment_.scheduler.get_time(); }
  void record_progress(Uplink& uplink, std::size_t source_index, GridTime sample_time);
  void schedule_check(Uplink& uplink, GridTime time);
  void send_frames(Uplink& uplink);
  void send_heartbeats(Uplink& uplink);

  Environment& environment_;
  Receiver receive_frame_;
  std::deque<Uplink> uplinks_;       ///< By substation, and then those of meters with their own.
  std::vector<MeterSource> meters_;  ///< By unit.
};

}  // namespace zomara
