#include "relay/estimation/voltage_track.hpp"

namespace zomara {
namespace {

constexpr double max_dip_sigma_pu = 0.01;

}  // namespace

VoltageTrack VoltageTrack::from_observation(const Observation& observation) {
  constexpr Gaussian dip_pu = Gaussian::from_sigma(0, max_dip_sigma_pu);
  const double noise_pu2 = observation.voltage_noise_pu * observation.voltage_noise_pu;
  return {{observation.voltage_pu, dip_pu.variance + noise_pu2}, dip_pu, dip_pu.variance};
}

Gaussian VoltageTrack::compute_innovation_pu(const Observation& observation) const {
  const double decay = StepLaw::dip_decay;
  return {observation.voltage_pu - level_pu.mean + decay * dip_pu.mean,
          level_pu.variance - 2 * decay * covariance_pu2 + decay * decay * dip_pu.variance +
              observation.get_level_wander_pu2() +
              observation.voltage_noise_pu * observation.voltage_noise_pu};
}

void VoltageTrack::add_observation(const Observation& observation) {
  constexpr double max_score = 5;
  Gaussian innovation = compute_innovation_pu(observation);
  if (square(innovation.mean) > square(max_score) * innovation.variance) {
    // Either of the two may have stepped.
    level_pu.variance += square(innovation.mean);
    dip_pu.variance += std::min(square(innovation.mean), square(max_dip_sigma_pu));
    innovation = compute_innovation_pu(observation);
  }
  level_pu.variance += observation.get_level_wander_pu2();
  // Flushing a dip that has recovered avoids subnormal numbers, on which arithmetic is slow.
  const double decay = dip_pu.variance > 1e-30 ? StepLaw::dip_decay : 0;
  dip_pu = {decay * dip_pu.mean, decay * decay * dip_pu.variance};
  covariance_pu2 *= decay;

  const double level_cross = level_pu.variance - covariance_pu2;
  const double dip_cross = covariance_pu2 - dip_pu.variance;
  const double level_gain = level_cross / innovation.variance;
  const double dip_gain = dip_cross / innovation.variance;
  level_pu = {level_pu.mean + level_gain * innovation.mean,
              level_pu.variance - level_gain * level_cross};
  dip_pu = {dip_pu.mean + dip_gain * innovation.mean, dip_pu.variance - dip_gain * dip_cross};
  covariance_pu2 -= level_gain * dip_cross;
}

}  // namespace zomara
