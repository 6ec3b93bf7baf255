#pragma once

#include "common/protocol/outbox.hpp"
#include "concentrator/decision/island_set.hpp"
#include "concentrator/decision/unit_command_sender.hpp"
#include "concentrator/facts/report_merger.hpp"

namespace zomara {

/// A concentrator's part in an incident. Concentrators forward every fact to each other, so each
/// sees the whole grid and reaches the same decision. None leads, and their rounds merge by rank.
class FleetMonitor {
 public:
  /// `grid` must outlive the monitor.
  FleetMonitor(const Grid& grid, const SystemOptions& options, std::uint32_t index,
               std::uint32_t concentrator_count);

  /// `model` may be for another revision of the grid, with fewer or more units and buses.
  void set_model(wire::GridModel model);
  void handle_unit_levels(GridTime now, const wire::UnitLevels& levels);
  void handle_slice(GridTime now, const std::shared_ptr<const wire::TableSlice>& slice);

  /// `report` is the newest of a relay of this shard.
  void handle_report(GridTime now, const Report& report, bool has_sensor_alarm);

  /// Starts loading what `handle_report` reads for `report`.
  void prefetch_report(const Report& report) const { merger_.prefetch_feeder(report.feeder); }

  /// `reading` has been validated.
  void handle_meter_reading(GridTime now, UnitId unit, const wire::MeterReading& reading);

  /// Returns false for an invalid message. Call `advance_decision` after the last of a batch.
  bool handle_update(GridTime now, std::uint32_t sender, const wire::FactUpdate& update,
                     Outbox& outbox);

  /// Takes the frames that are ready, and decides on the newest.
  void advance_decision(GridTime now, Outbox& outbox);

  /// Returns false for an invalid message.
  bool handle_line_positions(GridTime now, NodeId sender, const wire::LinePositions& positions) {
    return islands_.get_line_positions().add_positions(now, sender, positions);
  }

  /// Forwards the new readings to the peers. `handle_timer` begins with it.
  void send_facts(GridTime now, Outbox& outbox);

  void handle_timer(GridTime now, Outbox& outbox);

  /// Whether the frequency of `bus` contradicts the other buses.
  bool is_bus_excluded(BusId bus) const { return islands_.is_bus_excluded(bus); }

  /// Whether concentrator `index` forwards readings, which shows that it reaches its relays.
  bool is_peer_heard(GridTime now, std::uint32_t index) const;

  std::size_t get_island_count() const { return islands_.get_monitors().size(); }
  std::size_t find_island(BusId bus) const { return islands_.find_island(bus); }

 private:
  struct Peer {
    GridTime update_time = distant_past;
    GridTime reading_time = distant_past;  ///< Of the newest update with a substation's reading.
    GridTime history_start = GridTime::max();
  };

  void prefetch_reading(const wire::SubstationReading& reading) const;
  void add_reading(GridTime now, std::uint32_t sender, const wire::SubstationReading& reading);
  void record_frame(GridTime now, SampleIndex missed_count);
  void record_deviation(GridTime now, double deviation_hz);
  void send_update(GridTime now, const std::shared_ptr<wire::Message>& message, Outbox& outbox);
  bool has_whole_view(GridTime now) const;
  bool is_deferring(GridTime now, const Peer& peer) const;
  bool can_decide(GridTime now) const;
  DecisionTurn find_turn(GridTime now) const;
  void send_summary(GridTime now, Outbox& outbox);

  const Grid* grid_;
  SystemOptions options_;
  std::uint32_t index_;
  std::vector<NodeId> peer_ids_;
  std::vector<NodeId> relay_ids_;                   ///< Of this shard.
  std::vector<Peer> peers_;                         ///< By concentrator, with this one.
  std::vector<std::uint8_t> second_concentrators_;  ///< By substation.
  ReportMerger merger_;
  google::protobuf::RepeatedPtrField<wire::ForwardedMeterReading> unsent_meter_readings_;
  ShedLedger ledger_;
  FrameBuilder frames_;
  IslandSet islands_;
  UnitCommandSender unit_commands_;
  GridTime summary_time_;
  GridTime peer_idle_time_ = distant_past;  ///< When a peer last sent no summaries.
  std::optional<GridTime> summary_start_;
  GridTime frame_time_ = distant_past;        ///< When the newest frame was taken.
  GridTime history_start_ = GridTime::max();  ///< As sent to the peers.
  GridTime low_reading_time_ = distant_past;
};

}  // namespace zomara
