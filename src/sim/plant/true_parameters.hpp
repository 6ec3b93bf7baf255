#pragma once

#include <vector>

#include "common/core/grid.hpp"
#include "common/core/random.hpp"
#include "common/core/time.hpp"
#include "sim/plant/settings.hpp"

namespace zomara {

/// Each source of randomness has its own stream, so that one never shifts the draws of another.
enum class PlantStream : std::uint8_t {
  parameters,
  load_wander,
  sensor_noise,
  sensor_faults,
  telemetry
};

Random make_plant_random(const PlantSettings& settings, PlantStream stream);

/// How the plant differs from its files. No node may read this.
struct TrueParameters {
  std::vector<Unit> units;
  std::vector<Line> lines;
  double load_frequency_exponent = 1;
  double load_voltage_exponent = 1;
  std::vector<double> step_couplings;  ///< By bus: the factor k of voltage and phase steps.
  std::vector<Duration> breaker_travel_times;
};

TrueParameters draw_true_parameters(const Grid& grid, const PlantSettings& settings);

}  // namespace zomara
