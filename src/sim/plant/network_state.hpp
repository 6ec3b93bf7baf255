#pragma once

#include "model/ac/islands.hpp"
#include "sim/plant/events.hpp"
#include "sim/plant/record.hpp"
#include "sim/plant/settings.hpp"

namespace zomara {

Islands find_islands(const Grid& grid, const std::vector<std::size_t>& open_lines);

/// The lines and short circuits that events have switched, and the islands that result.
class NetworkState {
 public:
  /// `grid` must outlive this object.
  NetworkState(const Grid& grid, const PlantSettings& settings);

  /// The tripped lines among `PlantSettings::line_status_share`. Ascending.
  std::vector<std::uint32_t> list_reported_lines() const;

  /// The lines that are open, including `PlantSettings::open_lines`. Ascending.
  const std::vector<std::size_t>& get_open_lines() const { return open_lines_; }

  /// The lines that events have opened. Ascending.
  const std::vector<std::size_t>& get_tripped_lines() const { return tripped_lines_; }

  const std::vector<ShuntFault>& get_faults() const { return faults_; }
  const Islands& get_islands() const { return islands_; }

  /// `dynamics` is in the state just before the event.
  void switch_line(GridTime time, const LineSwitching& switching, const Dynamics& dynamics);
  void start_fault(const ShuntFault& fault, const Dynamics& dynamics);
  void clear_fault(const ShuntFault& fault);

  /// Call before each step of the dynamics, so that simultaneous events make one change. Returns a
  /// record for each island if the islands have changed. Where the dynamics give no flows, line
  /// losses are taken as `line_loss_ratio` times the load.
  std::vector<IslandRecord> update_islands(const DynamicsInputs& inputs,
                                           const std::vector<double>& unit_mw,
                                           double line_loss_ratio);

 private:
  void save_flows(const Dynamics& dynamics);

  const Grid& grid_;
  double line_status_share_;
  std::vector<std::size_t> open_lines_;
  std::vector<std::size_t> tripped_lines_;
  std::vector<ShuntFault> faults_;
  Islands islands_;
  /// The time of the last line event since the last step.
  std::optional<GridTime> switching_time_;
  /// The flows before the pending line events, and before any fault that was on in the last step.
  std::optional<std::vector<LineFlow>> flows_;
};

}  // namespace zomara
