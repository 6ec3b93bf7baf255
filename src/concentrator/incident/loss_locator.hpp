#pragma once

#include "concentrator/estimation/grid_playback.hpp"
#include "concentrator/incident/disturbance.hpp"

namespace zomara {

/// This many samples show whether a bus swings.
inline constexpr int min_swing_count = 4;

struct LocatorInputs {
  /// The units that were online before the disturbance, with their telemetry if it is usable.
  std::vector<std::pair<std::uint32_t, std::optional<PowerEstimate>>> outputs;
  double load_mw = 0;
  double resolution_mw = 0;
  SampleIndex before_index = 0;
  SampleIndex settled_index = 0;
  bool has_restarted = false;  ///< The playback has restarted between the two.
};

/// Applies Kirchhoff's law at each bus: a step is where the machines of the playback give more, or
/// less, than the lines carry away. A tripped unit's bus loses that unit's output and stays there,
/// whereas a running machine swings. Returns nothing if a frame is missing.
std::optional<Location> locate_step(const Grid& grid, const FleetTrace& trace,
                                    const GridPlayback& playback, const LocatorInputs& inputs);

}  // namespace zomara
