#include "sim/plant/true_parameters.hpp"

namespace zomara {

Random make_plant_random(const PlantSettings& settings, PlantStream stream) {
  // The scenario runners draw from low stream numbers of the same seed.
  constexpr std::uint64_t first_plant_stream = std::uint64_t{1} << 48;
  return Random(settings.seed, first_plant_stream + to_index(stream));
}

AcParameters draw_true_parameters(const Grid& grid, const PlantSettings& settings) {
  const AcParameterRanges ranges{.model_error = settings.model_error,
                                 .load_voltage_exponent = settings.load_voltage_exponent,
                                 .motor_share = {0, 0.5},
                                 .power_factor = {0.92, 0.97},
                                 .capacitor_share = {0, 0.6},
                                 .exciter_gain = {100, 400},
                                 .line_resistance_ratio = {0.05, 0.25},
                                 .common_reactance_error = 0.2,
                                 .load_dependence_error = 0.4,
                                 .inertia_error = 0.1,
                                 .line_reactance_error = 0.15,
                                 .machine_reactance_error = 0.15,
                                 .damping_error = 0.3,
                                 .time_constant_error = 0.25,
                                 .exciter_gain_error = 0.25,
                                 .mvar_per_mw_error = 0.2};
  Random random = make_plant_random(settings, PlantStream::parameters);
  AcParameters parameters = draw_ac_parameters(grid, settings.nominal_hz, ranges, random);
  for (Unit& unit : parameters.units) {
    unit.inertia_h_s *= settings.inertia_scale;
  }
  for (LineParameters& line : parameters.lines) {
    line.reactance_pu *= settings.line_reactance_scale;
  }
  return parameters;
}

}  // namespace zomara
