#pragma once

#include "relay/estimation/gaussian.hpp"
#include "relay/estimation/observation.hpp"

namespace zomara {

/// A Kalman filter that splits a quiet voltage into a level and a dip that is still recovering.
struct VoltageTrack {
  Gaussian level_pu{1, 1};
  Gaussian dip_pu;
  double covariance_pu2 = 0;

  /// The track after one sample, which says nothing of the dip.
  static VoltageTrack from_observation(const Observation& observation);

  /// The observed voltage less the predicted one, with the variance of that difference.
  Gaussian compute_innovation_pu(const Observation& observation) const;

  void add_observation(const Observation& observation);
};

}  // namespace zomara
