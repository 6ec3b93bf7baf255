#pragma once

#include <Eigen/Core>

#include "concentrator/facts/frame_builder.hpp"
#include "concentrator/incident/grid_playback.hpp"

namespace zomara {

/// One unit at one sample, by its meter and by its nameplate model.
struct UnitValues {
  MeterSample meter;
  UnitResponse model;  ///< Its setpoint follows the meter, if there is one.
  float swing_mw = 0;  ///< The recent amplitude of the model's inertial power.

  float get_mechanical_mw() const { return model.setpoint_mw + model.governor_mw; }
  float get_model_mw() const { return model.setpoint_mw + model.get_extra_mw(); }
};

/// The grid at one sample, with every missing value estimated. Vectors are by bus.
struct BalanceSample {
  SampleIndex index = 0;
  Eigen::VectorXd voltages_pu;
  Eigen::VectorXd angles_rad;  ///< From an arbitrary start.
  Eigen::VectorXd loads_mw;
  std::vector<bool> is_missing;  ///< The bus has no reading.
  std::vector<UnitValues> units;
  double load_noise_mw = 0;  ///< The standard error of the total load at this sample alone.
  double load_error_mw = 0;  ///< That of the part that is estimated.
};

}  // namespace zomara
