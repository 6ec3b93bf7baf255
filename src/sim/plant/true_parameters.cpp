#include "sim/plant/true_parameters.hpp"

namespace zomara {

Random make_plant_random(const PlantSettings& settings, PlantStream stream) {
  // The scenario runners draw from low stream numbers of the same seed.
  constexpr std::uint64_t first_plant_stream = std::uint64_t{1} << 48;
  return Random(settings.seed, first_plant_stream + to_index(stream));
}

TrueParameters draw_true_parameters(const Grid& grid, const PlantSettings& settings) {
  Random random = make_plant_random(settings, PlantStream::parameters);
  const auto draw_factor = [&](double max_error) {
    return 1 + settings.model_error * random.draw_uniform(-max_error, max_error);
  };
  TrueParameters parameters{grid.units, grid.lines};
  for (Unit& unit : parameters.units) {
    unit.inertia_h_s *= settings.inertia_scale * draw_factor(0.10);
    unit.synchronizing_mw_per_rad *= draw_factor(0.15);
    unit.damping_pu *= draw_factor(0.30);
    unit.servo_time_s *= draw_factor(0.25);
    unit.turbine_time_s *= draw_factor(0.25);
  }
  for (Line& line : parameters.lines) {
    line.reactance_pu *= draw_factor(0.15);
  }
  parameters.load_frequency_exponent = draw_factor(0.40);
  parameters.load_voltage_exponent = settings.load_voltage_exponent * draw_factor(0.40);
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    parameters.step_couplings.push_back(random.draw_uniform(0.3, 1.0));
  }
  for (std::size_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    parameters.breaker_travel_times.push_back(from_seconds(random.draw_uniform(0.050, 0.080)));
  }
  return parameters;
}

}  // namespace zomara
