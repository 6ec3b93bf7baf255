#pragma once

#include "model/ac/islands.hpp"
#include "sim/plant/dynamics.hpp"
#include "sim/plant/record.hpp"

namespace zomara {

/// Returns the true frequencies and the capacity of each island. The centre of inertia of one of
/// several islands is weighted by nameplate inertia, which is all that is known of a simulator.
std::vector<IslandFrequencyRecord> measure_island_frequencies(GridTime time, const Grid& grid,
                                                              const Islands& islands,
                                                              const UnitOutputs& setpoint_mw,
                                                              const DynamicsOutputs& state);

}  // namespace zomara
