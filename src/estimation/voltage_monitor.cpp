#include "estimation/voltage_monitor.hpp"

namespace zomara {

VoltageMonitor::VoltageMonitor(const StepLaw& law, const VoltageTrack& initial)
    : law_(law),
      normal_level_pu_(std::max(initial.level_pu, initial.prefault_level_pu)),
      recent_pu_{initial.level_pu * (1 - initial.dip_pu / StepLaw::dip_decay),
                 initial.get_voltage_pu()} {}

void VoltageMonitor::add_sample(const Observation& observation) {
  VoltageTrack track;
  track.fit_level(recent_pu_[0], recent_pu_[1]);
  track.accept_voltage(recent_pu_[1]);
  const double recovery_pu = StepLaw::dip_decay * (recent_pu_[1] - recent_pu_[0]);
  const double step_mw =
      std::abs(observation.voltage_pu - recent_pu_[1] - recovery_pu) / law_.dip_pu_per_mw;
  const double resolution_mw = observation.get_step_resolution_mw(law_);
  const double resolution_pu = resolution_mw * law_.dip_pu_per_mw;
  recent_pu_ = {recent_pu_[1], observation.voltage_pu};
  if (step_mw > observation.get_min_loss_step_mw(law_)) {
    samples_since_step_ = 0;
  } else if (samples_since_step_) {
    ++*samples_since_step_;
  }
  phase_noise_hz_ = std::max(step_mw - resolution_mw, 0.0) * law_.spike_hz_per_mw;

  if (!(track.level_pu > 0) || step_mw > resolution_mw || has_law_failed()) {
    smooth_track_.reset();
    rough_sample_count_ += has_recovered_ ? 0 : 1;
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
