#pragma once

#include "common/protocol/line_positions.hpp"
#include "concentrator/decision/island_monitor.hpp"
#include "concentrator/islands/membership_check.hpp"
#include "concentrator/islands/rejoin_detector.hpp"

namespace zomara {

/// The islands into which the grid has split. It starts as one, and follows splits and rejoinings.
class IslandSet {
 public:
  using Monitors = std::vector<std::unique_ptr<IslandMonitor>>;

  /// `grid` must outlive the set.
  IslandSet(const Grid& grid, const SystemOptions& options);

  /// `model` has the units and buses of the grid.
  void set_model(wire::GridModel model);

  /// The newest levels complete each later header.
  void set_unit_levels(const wire::UnitLevels& levels);

  /// Ignores a header that is not the newest.
  void set_header(const wire::TableHeader& header);

  /// The other functions need a model and a header.
  bool is_ready() const { return monitors_.front()->get_estimator().is_ready(); }

  LinePositionTable& get_line_positions() { return line_positions_; }

  void add_frame(GridFrame frame);
  SampleIndex get_newest_index() const { return frames_.back().buses.index; }

  /// Adopts the rounds of a summary that lists the same islands. Returns whether any covers more.
  bool adopt_rounds(GridTime now, const wire::IncidentSummary& summary, ShedLedger& ledger);

  /// One summary for the relays of every island.
  wire::IncidentSummary make_summary() const;

  /// The island with the most buses comes first.
  const Monitors& get_monitors() const { return monitors_; }

  bool is_bus_excluded(BusId bus) const;

  /// Returns an index of `get_monitors`.
  std::size_t find_island(BusId bus) const;

 private:
  std::unique_ptr<IslandMonitor> make_monitor(std::vector<std::size_t> buses,
                                              const IslandMonitor& parent,
                                              const std::deque<GridFrame>& frames) const;
  std::unique_ptr<IslandMonitor> make_rejoined_monitor(std::vector<std::size_t> buses,
                                                       const IslandMonitor& parent) const;
  void split_island(std::size_t index, const GridSplit& split);
  void join_islands();
  void join_jumping_islands(const BusFrame& readings);
  void correct_membership();
  void move_bus(BusId bus, std::size_t to_island);
  void sort_monitors();

  const Grid* grid_;
  SystemOptions options_;
  wire::GridModel model_;
  wire::TableHeader header_;
  wire::UnitLevels unit_levels_;
  std::deque<GridFrame> frames_;  ///< From which a new island starts its playback.
  LinePositionTable line_positions_;
  Monitors monitors_;
  RejoinDetector ties_;
  MembershipCheck membership_;
};

}  // namespace zomara
