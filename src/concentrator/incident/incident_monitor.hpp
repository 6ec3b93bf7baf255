#pragma once

#include <set>

#include "common/protocol/outbox.hpp"
#include "concentrator/incident/movement_ledger.hpp"
#include "concentrator/incident/shard_roster.hpp"
#include "concentrator/incident/shed_policy.hpp"

namespace zomara {

/// A concentrator's part in an incident. It exchanges updates with the other
/// concentrators, pools what the relays have measured, and broadcasts one summary to its shard.
/// Every concentrator does the same work, so none is needed.
class IncidentMonitor {
 public:
  /// `grid` must outlive the monitor.
  IncidentMonitor(const Grid& grid, const SystemOptions& options, std::uint32_t index,
                  std::uint32_t concentrator_count);

  /// `model` may be for another revision of the grid, with fewer or more units and buses.
  void set_model(wire::GridModel model);
  void handle_slice(GridTime now, const std::shared_ptr<const wire::TableSlice>& slice);

  /// `report` is the newest of a relay of this shard.
  void handle_report(GridTime now, const Report& report, bool has_sensor_alarm);

  /// `reading` is valid.
  void handle_meter_reading(GridTime /*now*/, UnitId unit, const wire::MeterReading& reading) {
    tracker_.add_meter_reading(unit, reading);
  }

  // These return false for an invalid message.
  bool handle_vote(GridTime now, FeederId sender, const wire::LossVote& vote);
  bool handle_update(GridTime now, std::uint32_t sender, const wire::ShardUpdate& update,
                     Outbox& outbox);

  void handle_timer(GridTime now, Outbox& outbox);

  /// Whether the frequency of `bus` contradicts the other buses.
  bool is_bus_excluded(BusId bus) const { return tracker_.get_trace().is_excluded(to_index(bus)); }

 private:
  struct Peer {
    GridTime update_time = distant_past;
    GridTime load_time = distant_past;
    wire::ShardLoad load;
    std::int64_t movement_version = 0;       ///< Of the newest list of which a part has arrived.
    std::set<std::uint32_t> movement_parts;  ///< Those that have arrived.
    std::int64_t complete_movement_version = 0;
  };

  void exchange_frames(GridTime now, Outbox& outbox);
  void record_accounting(GridTime now, bool has_loads);
  bool may_have_missed_onset() const;
  bool is_replaced(GridTime now) const;
  void send_gaps(GridTime now, Outbox& outbox);
  bool add_peer_movements(GridTime now, Peer& peer, const wire::MovementList& part);
  void send_movements(GridTime now, Outbox& outbox);
  void update_own_load(GridTime now);
  std::optional<FleetLoad> merge_loads(GridTime now) const;
  bool is_leading() const;
  bool adopt_round(GridTime now, const wire::ShedRound& round);
  bool issue_round(GridTime now);
  void send_update(GridTime now, wire::ShardUpdate update, Outbox& outbox) const;
  void send_summary(GridTime now, Outbox& outbox);

  const Grid* grid_;
  SystemOptions options_;
  std::uint32_t index_;
  std::vector<NodeId> peer_ids_;
  std::vector<Peer> peers_;  ///< By concentrator, with this one.
  ShardRoster roster_;
  MovementLedger ledger_;
  std::vector<Movement> sent_movements_;
  GridTime movements_sent_time_ = distant_past;
  std::vector<VoltageCorrection> corrections_;  ///< By feeder.
  FrameAssembler frames_;
  DeficitTracker tracker_;
  ShedPolicy policy_;
  wire::IncidentSummary summary_;
  GridTime peer_disturbed_time_ = distant_past;
  SampleIndex frame_index_ = 0;          ///< The newest that was assembled.
  SampleIndex missing_frame_index_ = 0;  ///< The last of the newest outage.
  GridTime gap_time_ = distant_past;     ///< Of the newest gap in the frames or the openings.
  SampleIndex undisturbed_index_ = 0;
  SampleIndex emergency_index_ = 0;  ///< The newest frame at which no loss could wait.
  GridTime gaps_sent_time_ = distant_past;
  GridTime low_reading_time_ = distant_past;
  GridTime accounted_time_ = distant_past;  ///< When no opening could last have been missed.
  int unaccounted_frame_count_ = 0;         ///< Those assembled since then.
};

}  // namespace zomara
