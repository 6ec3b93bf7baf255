#pragma once

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"
#include "sim/plant/plant.hpp"

namespace zomara {

/// The built-in grid at peak, with no model error or noise.
class PlantFixture : public testing::Test {
 protected:
  static constexpr GridTime start_time{1000s};

  static void advance_until(Plant& plant, Duration elapsed) {
    while (plant.get_time() < start_time + elapsed) {
      plant.advance_sample();
    }
  }

  const Grid grid = load_grid();
  PlantSettings settings{.output_mw = grid.dispatches[0].output_mw,
                         .model_error = 0,
                         .frequency_noise_hz = 0,
                         .voltage_noise_pu = 0,
                         .has_load_noise = false,
                         .has_voltage_errors = false};
};

}  // namespace zomara
