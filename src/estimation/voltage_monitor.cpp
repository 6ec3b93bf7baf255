#include "estimation/voltage_monitor.hpp"

#include <limits>

namespace zomara {

namespace {

/// A noisy voltage can still measure the first step, but would lose the small steps of shed load.
int count_measuring_samples(const SystemOptions& options, const VoltageTrack& initial,
                            const Observation& first) {
  constexpr double max_relative_noise = 0.03;
  constexpr int samples_before_shed = 5;
  const StepLaw law(options);
  if (!options.use_step_evidence) {
    return 0;
  }
  if (first.is_voltage_exact(law)) {
    return std::numeric_limits<int>::max();
  }
  const double step_mw = initial.get_step_pu(first.voltage_pu) / law.dip_pu_per_mw;
  return first.get_step_noise_mw(law) < max_relative_noise * step_mw ? samples_before_shed : 0;
}

}  // namespace

VoltageMonitor::VoltageMonitor(const SystemOptions& options, const VoltageTrack& initial,
                               const Observation& first)
    : law_(options),
      normal_level_pu_(std::max(initial.level_pu, initial.prefault_level_pu)),
      recent_pu_{initial.level_pu * (1 - initial.dip_pu / StepLaw::dip_decay),
                 initial.get_voltage_pu()},
      measuring_sample_count_(count_measuring_samples(options, initial, first)) {}

double VoltageMonitor::get_max_hidden_loss_mw() const {
  if (!measures_steps()) {
    return std::numeric_limits<double>::infinity();
  }
  return has_recent_step() ? largest_recent_step_mw_ / StepLaw::min_coupling : 0;
}

void VoltageMonitor::add_sample(const Observation& observation) {
  for (Duration gap = observation.gap; gap >= sample_period; gap -= sample_period) {
    recent_pu_ = {recent_pu_[1], recent_pu_[1] + predict_recovery_pu()};
  }
  VoltageTrack track;
  track.fit_level(recent_pu_[0], recent_pu_[1]);
  track.accept_voltage(recent_pu_[1]);
  const double recovery_pu = predict_recovery_pu();
  const double step_mw =
      std::abs(observation.voltage_pu - recent_pu_[1] - recovery_pu) / law_.dip_pu_per_mw;
  const double resolution_mw = observation.get_step_resolution_mw(law_);
  const double resolution_pu = resolution_mw * law_.dip_pu_per_mw;
  recent_pu_ = {recent_pu_[1], observation.voltage_pu};
  if (step_mw > observation.get_min_loss_step_mw(law_)) {
    largest_recent_step_mw_ = std::max(has_recent_step() ? largest_recent_step_mw_ : 0, step_mw);
    samples_since_step_ = 0;
  } else {
    ++samples_since_step_;
  }
  const bool is_rough = step_mw > 2 * resolution_mw;
  roughness_mw_ = is_rough ? step_mw : 0;
  // Steps of shed load in successive periods cancel in the second difference, but not in this one.
  const double change_mw = (recent_pu_[1] - recent_pu_[0]) / law_.dip_pu_per_mw;
  const double dip_recovery_mw = (1 - StepLaw::dip_decay) *
                                 std::max(normal_level_pu_ - recent_pu_[0], 0.0) /
                                 law_.dip_pu_per_mw;
  rise_mw_ = change_mw - dip_recovery_mw > resolution_mw ? change_mw - dip_recovery_mw : 0;
  --measuring_sample_count_;

  if (!(track.level_pu > 0) || step_mw > resolution_mw || !measures_steps()) {
    smooth_track_.reset();
    rough_sample_count_ += has_recovered_ || !measures_steps() ? 0 : 1;
    return;
  }
  const bool is_in_sag =
      (normal_level_pu_ - track.level_pu) * (1 - StepLaw::dip_decay) > resolution_pu;
  track.prefault_level_pu = is_in_sag ? normal_level_pu_ : 0;
  smooth_track_ = track;
  rough_sample_count_ = 0;
  has_recovered_ = has_recovered_ || std::abs(recovery_pu) > 4 * resolution_pu;
}

}  // namespace zomara
