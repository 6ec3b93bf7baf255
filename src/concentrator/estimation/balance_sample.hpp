#pragma once

#include <Eigen/Core>

#include "concentrator/estimation/grid_playback.hpp"
#include "concentrator/facts/frame_builder.hpp"

namespace zomara {

/// One unit at one sample, by its meter and by its nameplate model.
struct UnitValues {
  MeterSample meter;
  UnitResponse model;
  std::complex<float> offset_mva;  ///< Added to the model. It follows the meter, if there is one.
  float swing_mw = 0;              ///< The recent amplitude of the model's inertial power.
  float upset_mw = 0;  ///< The standard error that a fault or a gap has left in the model.
  /// The inertial power if the rotor followed its bus rigidly, and the standard error of that.
  float rigid_mw = 0;
  float rigid_error_mw = 0;

  bool is_rigid() const { return rigid_error_mw < upset_mw; }
  float get_inertial_mw() const { return is_rigid() ? rigid_mw : model.inertial_mw; }
  float get_mechanical_mw() const {
    return model.setpoint_mw + offset_mva.real() + model.governor_mw;
  }
  float get_model_mw() const { return get_mechanical_mw() + get_inertial_mw(); }
  std::complex<float> get_model_mva() const {
    return {get_model_mw(), model.mvar + offset_mva.imag()};
  }
};

/// The grid at one sample, with every missing value estimated. Vectors are by bus.
struct BalanceSample {
  SampleIndex index = 0;
  Eigen::VectorXd voltages_pu;
  Eigen::VectorXd angles_rad;  ///< From an arbitrary start.
  Eigen::VectorXd loads_mw;
  std::vector<float> deviations_hz;
  Eigen::VectorXd bus_tabled_mw;  ///< The parts of `tabled_mw`.
  std::vector<bool> is_missing;   ///< The bus has no reading.
  std::vector<UnitValues> units;
  double tabled_mw = 0;      ///< The closed feeders, at nominal voltage and frequency.
  double load_noise_mw = 0;  ///< The standard error of the total load at this sample alone.
  double load_error_mw = 0;  ///< That of the part that is estimated.
};

}  // namespace zomara
