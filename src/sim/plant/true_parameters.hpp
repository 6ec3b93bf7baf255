#pragma once

#include "common/core/random.hpp"
#include "model/ac/parameters.hpp"
#include "sim/plant/settings.hpp"

namespace zomara {

/// Each source of randomness has its own stream, so that one never shifts the draws of another.
enum class PlantStream : std::uint8_t {
  parameters,
  load_wander,
  sensor_noise,
  sensor_faults,
  telemetry,
  breakers,
  local_switching,
  unit_sensors,
  unit_actuators
};

Random make_plant_random(const PlantSettings& settings, PlantStream stream);

/// How the built-in plant differs from its files. No node may read this.
AcParameters draw_true_parameters(const Grid& grid, const PlantSettings& settings);

}  // namespace zomara
