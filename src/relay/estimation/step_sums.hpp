#pragma once

#include <utility>

#include "relay/estimation/voltage_track.hpp"

namespace zomara {

/// The steps of one disturbance as the voltage alone shows them, with no model of their causes.
class StepSums {
 public:
  explicit StepSums(const VoltageTrack& initial)
      : level_pu_(initial.level_pu.mean), dip_pu_(initial.dip_pu.mean) {}

  void add_observation(const Observation& observation, const StepLaw& law) {
    constexpr double min_score = 5;
    const double resolution_mw = min_score * observation.get_step_noise_mw(law);
    const double previous_pu = std::exchange(dip_pu_, level_pu_ - observation.voltage_pu);
    const double step_mw = (dip_pu_ - StepLaw::dip_decay * previous_pu) / law.dip_pu_per_mw;
    if (std::abs(step_mw) > resolution_mw) {
      (step_mw > 0 ? fall_mw_ : rise_mw_) += std::abs(step_mw);
    }
    if (std::abs(dip_pu_ - previous_pu) / law.dip_pu_per_mw >
        std::max(observation.min_loss_step_mw, resolution_mw)) {
      change_time_ = observation.time;
    }
  }

  bool has_voltage_moved(GridTime now) const { return now - change_time_ < 500ms; }

  /// Without noise or a sag, the ratio of the steps is the same at every bus, which relays need to
  /// keep their order with no network. Returns it if it agrees with `shed_share`, and else that.
  double align_shed_share(double shed_share) const {
    constexpr double max_difference = 0.02;
    const double ratio = rise_mw_ / (StepLaw::shed_voltage_ratio * fall_mw_);
    return std::abs(ratio - shed_share) < max_difference ? ratio : shed_share;
  }

 private:
  double level_pu_;
  double dip_pu_;
  double fall_mw_ = 0;  ///< In coupled MW of a loss, as is the rise.
  double rise_mw_ = 0;
  GridTime change_time_;
};

}  // namespace zomara
