#pragma once

#include <cstdint>
#include <vector>

namespace zomara {

struct PlantSettings {
  std::uint64_t seed = 1;
  std::vector<double> output_mw;  ///< By unit; 0 is offline. Feeder loads scale to the sum.
  double nominal_hz = 50;
  double model_error = 1;
  double frequency_noise_hz = 0.001;
  double load_voltage_exponent = 1;
  double inertia_scale = 1;  ///< Multiplies every unit's true inertia: a wrong nameplate.
  /// Gaussian noise on each voltage sample. The reference plant has none; set it to test how much
  /// a result depends on an exact voltage (journal/plant-model.md).
  double voltage_noise_pu = 0;
  /// The loss that lowers voltage by 0.03 pu and shifts phase by 5 degrees at a coupling of 1.
  double step_reference_mw = 170;

  // Only the calibration case turns these off. A scenario file cannot.
  bool has_governors = true;
  bool has_load_noise = true;
};

}  // namespace zomara
