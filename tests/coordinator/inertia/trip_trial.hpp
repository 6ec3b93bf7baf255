#pragma once

#include <numeric>

#include "coordinator/inertia/trip_fit.hpp"
#include "coordinator/inertia/trip_recording.hpp"

namespace zomara {

struct TrialResult {
  double relative_error = 0;
  double relative_sigma = 0;
  bool is_measured = false;
  int missed_range_count = 0;
  double loss_share = 0;  ///< Of the generation.
};

/// Returns how many of the measured ranges exclude the plant's true value.
inline int count_missed_ranges(const Grid& grid, const PlantSettings& settings,
                               const TripMeasurement& measurement) {
  const AcParameters truth = draw_true_parameters(grid, settings);
  int count = 0;
  for (const auto& [parameter, estimate] : measurement.parameters) {
    const UniformRange range = compute_confidence_range(parameter, estimate);
    const double value = get_common_parameter(grid, parameter, truth).value();
    count += value < range.low || value > range.high ? 1 : 0;
  }
  return count;
}

/// Draws a dispatch, a unit with an output in [min_mw, max_mw), a nameplate error and the plant's
/// settings. Returns the error of the estimate after that unit's trip.
inline TrialResult measure_error(const Grid& grid, std::uint64_t seed, double min_mw,
                                 double max_mw) {
  Random random(seed);
  const PlantSettings settings{
      .seed = seed,
      .output_mw = grid.dispatches[random.draw_index(grid.dispatches.size())].output_mw,
      .frequency_noise_hz = random.draw_uniform(0.001, 0.003),
      .load_voltage_exponent = random.draw_uniform(0.5, 2),
      .inertia_scale = seed % 2 == 0 ? 0.8 : 1.2};
  std::size_t unit = 0;
  do {
    unit = random.draw_index(grid.units.size());
  } while (settings.output_mw[unit] < min_mw || settings.output_mw[unit] >= max_mw);
  TripRecording recording(grid, settings);
  recording.schedule_trip(to_id<UnitId>(unit));
  InertiaFactor estimate{1, 0.03};
  const std::vector<TripMeasurement> measurements = recording.collect_measurements();
  for (const TripMeasurement& measurement : measurements) {
    estimate = update_inertia_factor(estimate, measurement.factor);
  }
  const double expected = compute_true_factor(grid, settings, recording.plant.get_online_units());
  return {
      std::abs(estimate.value / expected - 1), estimate.relative_sigma, !measurements.empty(),
      measurements.empty() ? 0 : count_missed_ranges(grid, settings, measurements[0]),
      settings.output_mw[unit] / std::reduce(settings.output_mw.begin(), settings.output_mw.end())};
}

}  // namespace zomara
